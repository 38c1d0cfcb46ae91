# Which address is the head's

**Problem.** Testers found four launch lines that torchrun or Accelerate ran, and `reshuffle run` did not: an IPv6 address in brackets, a name with an A record on a cluster that routes only IPv6,
a translated endpoint with `is_host=1`, and a config file whose head came from a flag. No test had used IPv6. In namespaces with only IPv6, more failed: a head whose own name is 127.0.1.1 listened on IPv4 alone,
`--interface` wanted an IPv4 address, and a head that began alone could not guess its own.

**Cause.** Four places each took a name's first IPv4 address, and the head listened in the family of that one address.

| question | options | choice |
|---|---|---|
| Which of a name's addresses does a node dial? | IPv6 first, as torch does: moves every cluster that has both families, and multicast needs IPv4. Race all addresses in the event loop: a second kind of dial for a rare case. | Addresses with a route come first, and IPv4 among those (`shell/src/addresses.rs`). Asking the kernel for a route sends nothing. |
| And the head, behind a default route that leads nowhere? | The route does not show that. | `run` probes each address while the head is silent. It chooses in a second pass, since a head that starts during the first would split the machines between the families. |
| Where does the head listen? | Always on both families: a job with `--insecure` behind a firewall for IPv4 would be open over IPv6. | On both only if its name has IPv6, or is loopback there and so tells nothing. Masters and relays listen in the family that the machines have used, except on a head that may begin alone. |
| Which address of the head's do the others get? | Its own view may be loopback, or a side network. | The one by which they came, if its own is loopback or of the other family. |
| And under `net.ipv6.bindv6only=1`? | The head used to fall back to IPv4 there, and a cluster with only IPv6 never met. A listener for each family would need a second socket in every node. | A listener on `[::]` clears `IPV6_V6ONLY` for itself, so it acts as it does under the kernel's default. |
| And if the loopback interface has no 127.0.0.1? | The check for a free port bound that address, and so found every port taken. Binding the wildcard would count ports as taken that are free today. | `addresses::loopback` is 127.0.0.1, or `::1` where only that exists. It also stands in for a loopback address of the head's that the machine lacks. |

**Limits.** Only the head moves to IPv6 when a machine that has only IPv6 joins late. Other members stay on IPv4, so the newcomer waits for them (8 s an epoch in a test) and then takes their samples from a sender.
Machines that share no family cannot exchange samples. Only `run` probes: `status` and nodes that are started by hand take an A record that has a route, even a dead one. Give those the address.

**Tests.** `tests/test_launch_addresses.py`, and `launch/src/place/tests.rs`.
