"""Runs a job over `--transport peers` on the fabric of fabric.py, and counts the shared link's bytes by `tc`.

The master and the senders are behind the shared link, and workers reach each other over the switch. The rest
is as in fabric_job.py. With a worker whose disk is emptied while an epoch is on its way:

    make fabric-peers ARGS='--workers 60 --samples 14400 --wipe w7'
"""

import json
import statistics

import fabric_job


def main():
    options, master_flags = fabric_job.argument_parser(__doc__).parse_known_args()
    fabric = fabric_job.build_fabric(options)
    fabric.connect_workers()
    status, readings = fabric_job.run_job(fabric, options, ["--transport", "peers", *master_flags])
    report = summarise(status, readings, options)
    print(json.dumps(report) if options.json else describe(report))


def summarise(status, readings, options):
    corpus_bytes = options.samples * options.sample_size
    epochs, counted = fabric_job.steady_figures(status, readings)
    return {
        "epochs": epochs,
        "first_epoch_passes": readings[0]["link"] / corpus_bytes,
        "worst_share_of_corpus": max(it["tc_bytes"] for it in epochs) / corpus_bytes,
        "link_slices": counted["link"] * options.workers / corpus_bytes,
        "peer_bytes_over_ports": sum(it["peer_bytes"] for it in epochs) / counted["from_workers"],
        "median_period_s": statistics.median(it["period_s"] for it in epochs),
        "roles": sorted({node["role"] for node in status["nodes"]}),
    }


def describe(report):
    lines = [
        f"epoch {it['epoch']}: {it['tc_bytes']:,} bytes on the link by tc and {it['link_bytes']:,} by "
        f"our count, {it['peer_bytes']:,} between workers, in {it['period_s']:.2f} s"
        for it in report["epochs"]
    ]
    summary = [
        f"the first epoch took {report['first_epoch_passes']:.3f} passes",
        f"the worst later one took {report['worst_share_of_corpus']:.3%} of the corpus, "
        f"and all of them together {report['link_slices']:.3f} slices",
        f"our count between workers is {report['peer_bytes_over_ports']:.3f} of what their ports sent",
        f"median period {report['median_period_s']:.2f} s",
    ]
    return "\n".join(lines + summary)


if __name__ == "__main__":
    main()
