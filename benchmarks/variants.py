import json
import sys

found = json.loads(sys.stdin.read().splitlines()[-1])
worker = found["usage"]["worker"]
print(f"{found['steady']['median_period_s']:.2f} {worker['cpu_s']:.0f} {worker['peak_resident_bytes'] / 1e6:.0f}")
