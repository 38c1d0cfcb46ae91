"""Under peers, a worker never turns to small packets if its port drops only the large ones that it sends.

Promise: for "a port that silently drops packets of over 1500 bytes", "after about 10 s the node behind it
uses smaller ones, and its log says so" (docs/promises-in-detail.md).

Seen: machines have an MTU of 9000, and the switch drops longer frames than 1500 as they enter at w3's
port, which is where many switches check. w3 never adapts. In every epoch the other workers wait 8 s for
it, and senders send more than a slice again: 9 s an epoch in place of 0.3. w3's own log blames the healthy
workers.

Cause: `Action::TrySmallPackets` comes only from `RelayLinks` (crates/node/src/relay_links.rs), on the
links to the senders, to which a worker with large samples sends only short messages. Neither `PeerServer`
(crates/worker/src/serve.rs) nor a caller that gives an owner up (`leave_to_senders`,
crates/worker/src/receive/peers/mod.rs) asks for it.

Control: the port drops them in both directions. w3 adapts within an epoch, and senders send nothing after
that.
"""

from _fabric import CONTROL, main, sh


def case(job):
    job.all("synthetic:samples=120,size=300000", 6, "--transport", "peers")
    for machine in job.machines.values():
        machine.sh("ip link set eth0 gso_max_segs 1")
    job.train(0, lasts=1)
    rules = "".join(f"{end}ifname w3 meta length > 1500 drop; " for end in ("io" if CONTROL else "i"))
    sh(f"nft 'table bridge b {{ chain c {{ type filter hook forward priority 0; {rules} }}; }}'")
    for epoch in range(1, 7):
        job.train(epoch)
    last = job.status()["epochs"][-1]
    slices = last["fetch_bytes"] / 6e6
    said = "says" if "using packets of" in job.log("w3") else "does not say"
    seen = f"five epochs after the fault, one takes {last['period_s']:.1f} s, and senders send {slices:.1f} slices"
    return slices < 0.3, f"{seen}; w3's log {said} that it uses smaller packets"


main(case)
