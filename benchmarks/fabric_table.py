"""Runs standard jobs over multicast with fabric_job.py, and sets `plan` beside each.

    make fabric-table ARGS='scaled mtu-1500 --runs 3'

Bytes are tc's, and the mean of the epochs after the first. The period is the median of each run's median.
Flags that are not listed here go to every job, such as --stores. The scaled job needs 30 GB of memory.
"""

import argparse
import json
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCALED = "--workers 240 --samples 57600 --sample-size 125000"
LARGE_SAMPLES = "--workers 32 --samples 1920 --sample-size 1000000"
THOUSAND = "--workers 1000 --samples 120000 --sample-size 32000 --max-groups 127 --rate 427Mbit"
UNCAPPED = "--workers 16 --samples 4800 --sample-size 1000000 --link 100Gbit"
LOSSY = ("--port-loss all=0.01", "--loss 0.01")

# Each has the flags that the job and `plan` share, the job's own, and `plan`'s own, or None for no plan.
ROWS = {
    "scaled": (SCALED, "", ""),
    "uncoded": (f"{SCALED} --scheme uncoded", "--epochs 2", ""),
    "uneven": (f"{SCALED} --sigma 1", "", ""),
    "mtu-1500": (f"{SCALED} --mtu 1500", "", ""),
    "loss": (SCALED, *LOSSY),
    "lossy-1500": (f"{SCALED} --mtu 1500", *LOSSY),
    "grid": (f"{SCALED} --mtu 1500 --readers 240", *LOSSY),
    "grid-wiped": (f"{SCALED} --mtu 1500 --readers 240", f"{LOSSY[0]} --wipe w7 --fault-at 3.01", None),
    "large": (LARGE_SAMPLES, "", ""),
    "large-loss": (LARGE_SAMPLES, *LOSSY),
    "twice-the-link": (SCALED, "--rate 1600Mbit", None),
    "twice-a-switch": (SCALED, "--link 1600Mbit --switch-rate 800Mbit", None),
    "slow-ports": (SCALED, "--port-rate all=480Mbit", None),
    "wiped-worker": (SCALED, "--wipe w7", None),
    "killed-master": (SCALED, "--kill m0", None),
    "killed-sender": (SCALED, "--kill s0 --senders 2", None),
    "thousand": (THOUSAND, "--link 427Mbit", ""),
    "uncapped": (UNCAPPED, "--rate none --epochs 12", None),
}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("rows", nargs="+", choices=[*ROWS, "bare-loop"], metavar="ROW", help="%(choices)s")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--at-once", type=int, default=1, metavar="N", help="jobs, each on its own fabric")
    options, job_flags = parser.parse_known_args()

    def measure(row):
        if row == "bare-loop":
            return run_bare_loop()
        shared, own, _ = ROWS[row]
        return run_script("fabric_job.py", *shared.split(), *own.split(), *job_flags)

    with ThreadPoolExecutor(options.at_once) as pool:
        runs = {row: [pool.submit(measure, row) for _ in range(options.runs)] for row in options.rows}
        for row, pending in runs.items():
            reports = [run.result() for run in pending]
            line = (
                describe_bare_loop(reports) if row == "bare-loop" else describe(reports, planned_bytes(row))
            )
            print(f"{row}: {line}", flush=True)


def run_script(name, *flags, good_exits=(0,)):
    command = [sys.executable, Path(__file__).with_name(name), "--json", *flags]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode not in good_exits:
        sys.exit(f"{name} {' '.join(flags)} failed:\n{done.stderr[-1000:]}")
    return json.loads(done.stdout)


def run_bare_loop():
    """`check-network` only seals and sends, on one core. It exits with 1, since it cannot reach this rate."""
    return run_script("fabric.py", "--workers", "16", "--link", "100Gbit", good_exits=(0, 1))


def describe_bare_loop(reports):
    rates = sorted(8e-9 * report["stream_bytes"] / report["stream_s"] for report in reports)
    return f"{statistics.median(rates):.1f} Gbit/s, and {rates[0]:.1f} at worst"


def planned_bytes(row):
    shared, _, own = ROWS[row]
    if own is None:
        return None
    rate = [] if "--rate" in shared else ["--rate", "800Mbit"]
    command = [
        "reshuffle",
        "plan",
        "--transport",
        "multicast",
        "--json",
        *shared.split(),
        *own.split(),
        *rate,
    ]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["link_bytes"]


def describe(reports, planned):
    def median(name):
        return statistics.median(report[name] for report in reports)

    epochs = [figures for report in reports for figures in report["epochs"]]
    worst_s = max(figures["period_s"] for figures in epochs)
    each_run = " ".join(f"{report['median_period_s']:.2f}" for report in reports)
    parts = [
        f"{median('tc_bytes_an_epoch') / 1e6:.1f} MB",
        f"worst epoch {max(it['link_bytes'] for it in epochs) / 1e6:.1f} by our count",
        f"plan {planned / 1e6:.1f}" if planned else "",
        f"gain {median('gain_by_tc'):.3f} (worst {min(it['gain_by_tc'] for it in reports):.3f})",
        f"period {median('median_period_s'):.2f} s ({each_run}; worst {worst_s:.2f})",
        f"ours/tc {median('own_count_over_tc'):.4f}",
        f"repair {median('repair_share'):.2%}",
        f"port {median('port_share'):.1%}",
        f"workers send {median('sent_over_delivered'):.2%}",
        f"cores {median('busy_cores'):.1f} (senders {median('sender_cores'):.1f})",
    ]
    return ", ".join(filter(None, parts))


if __name__ == "__main__":
    main()
