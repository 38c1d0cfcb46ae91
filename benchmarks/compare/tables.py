"""Results as Markdown. `runs[name]` is a list of what `measure` returned, one for each run."""

from statistics import mean, median

# Caches take many epochs to fill with the right samples, so the last few are shown apart.
LAST_EPOCHS = 4
FIRST, LATER, LAST = slice(0, 1), slice(1, None), slice(-LAST_EPOCHS, None)


def table(head, rows):
    return "\n".join(f"| {' | '.join(row)} |" for row in [head, ["---"] * len(head), *rows])


def passes(job, run, epochs):
    return mean(run["link_bytes"][epochs]) / job.corpus_bytes


def seconds(run, epochs):
    return mean(run["seconds"][epochs])


def spans(job):
    last = job.epochs - 1
    return {"epoch 0": FIRST, f"epochs 1-{last}": LATER, f"epochs {last - LAST_EPOCHS + 1}-{last}": LAST}


def sweep(job, runs):
    rows = [[str(size), f"{passes(job, run, LATER):.2f}"] for size, run in runs.items()]
    return table(["samples a shard", "passes in a later epoch"], rows)


def cost(job, runs):
    def row(each):
        busy = min(sum(run["link_bytes"]) * 8 / job.bits_per_second / sum(run["seconds"]) for run in each)
        return [
            *(f"{median(passes(job, run, span) for run in each):.3f}" for span in spans(job).values()),
            f"{max(run['peak_disk_slices'] for run in each):.2f}",
            f"{busy:.0%}",
        ]

    head = ["", *(f"passes, {name}" for name in spans(job)), "peak disk, slices", "link busy, worst run"]
    return table(head, [[name, *row(each)] for name, each in runs.items()])


def times(job, runs):
    def row(each):
        return [
            *(" / ".join(f"{seconds(run, span):.2f}" for run in each) for span in spans(job).values()),
            f"{max(max(run['seconds'][LATER]) for run in each):.2f}",
        ]

    head = ["seconds an epoch, each run", *spans(job), "worst later epoch"]
    return table(head, [[name, *row(each)] for name, each in runs.items()])


def shares(job, runs, ours, rivals):
    def share(name, rival, span):
        our_times, their_times = ([seconds(run, span) for run in runs[who]] for who in (name, rival))
        return f"{median(our_times) / median(their_times):.2f} ({max(our_times) / min(their_times):.2f})"

    columns = [(name, label, span) for name in ours for label, span in list(spans(job).items())[1:]]
    head = ["our time over theirs: medians (our worst over their best)"]
    head += [f"{name}, {label}" for name, label, _ in columns]
    return table(
        head, [[rival, *(share(name, rival, span) for name, _, span in columns)] for rival in rivals]
    )


def mixing(runs):
    columns = {
        "change worker": ("moved", ".1%"),
        "same company": ("same_company", ".2f"),
        "commonest class in a slice": ("commonest_class", ".1%"),
        "classes in a batch": ("classes_in_batch", ".2f"),
    }
    rows = [
        [name, *(format(mean(run[key] for run in each), style) for key, style in columns.values())]
        for name, each in runs.items()
    ]
    return table(["", *columns], rows)
