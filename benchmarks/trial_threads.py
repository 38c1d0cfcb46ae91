"""Cold MB/s and CPU s/GB of four reading threads, from the device and by hints, beside a plain read of the file."""
import os, sys, tempfile, time
from pathlib import Path
from reshuffle import _native
sys.path.append("tests")
from cluster import Cluster
size = int(sys.argv[1]); n = 1_500_000_000 // size
with tempfile.TemporaryDirectory() as d, Cluster(f"synthetic:samples={2 * n},size={size},sigma=0.5", Path(d, "r"), 2, "--transport", "peers") as c:
    c.epoch(0); part = c.epoch(1)["w0"]; time.sleep(3)
    f = open(Path(c.nodes["w0"]["dir"], "reshuffle.data"), "rb", buffering=0); buffer = bytearray(1 << 20)
    out = {}
    for way in ["device", "plain"] * 3:
        os.fsync(f.fileno()); os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        os.environ.pop("X_HINTS", 0)
        if way == "hints": os.environ["X_HINTS"] = "1"
        t, u, at, total = time.perf_counter(), time.process_time(), 0, 0
        if way == "plain":
            f.seek(0); total = sum(f.readinto(buffer) for _ in range(1400))
        else:
            th = _native.Threads(part._native, 4); th.expect(list(range(len(part))), 32, True)
            while at < len(part):
                got = th.read_some(list(range(at, min(at + 16, len(part))))); at += len(got); total += sum(len(s[1]) for s in got)
            del th
        out.setdefault(way, []).append(f"{total / 1e6 / (time.perf_counter() - t):.0f} ({(time.process_time() - u) * 1e9 / total:.2f})")
    for way, runs in out.items(): print(size, way, *runs)
