"""`plan` overstates the bytes of a mixture by 10 to 30%, on an ample disk, if a source is repeated but an
epoch stays under a pass.

S57: "Bytes are within about 2% of a real run's" (planning.md). 0.3.0 does the same; fa5b5baf mended
only epochs over a pass. Likely cause: the forecast of steps counts each draw, though a worker that
holds the sample, or draws it twice, needs it once. Control: no repeats.
"""

from _job import *  # noqa: F403


def case(root):
    flags = [
        f"--source={name}=synthetic:samples={n},size=4000,seed={n}"
        for name, n in (("a", 4000), ("b", 1500), ("c", 4001))
    ]
    flags += [
        "--readers",
        8,
        "--spare",
        0.1,
        "--transport",
        "relay",
        *([] if CONTROL else ["--repeat=a=1.2", "--repeat=b=3"]),  # noqa: F405
    ]
    planned = json.loads(command("plan", "--workers", 8, *flags, "--json").stdout)["link_bytes"]  # noqa: F405
    job = Job(root / "run", 8, *flags)  # noqa: F405
    for epoch in range(8):
        job.train(epoch)
    sent = [it["link_bytes"] for it in job.status()["epochs"][1:]]
    ratio = planned * len(sent) / sum(sent)
    return abs(ratio - 1) < 0.05, f"plan says {ratio:.2f} times what was sent"


main(case)  # noqa: F405
