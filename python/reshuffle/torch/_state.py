"""A dataset's saved state, and where it resumes: in the same slice, or in the epoch's rest divided anew."""

import json
from collections.abc import Mapping
from typing import Any, NamedTuple

from reshuffle import PositionUnknown, Slice, StateMismatch, checkpoint
from reshuffle._changes import check_order, stamped, unstamped
from reshuffle._checkpoint import MAX_COUNT, at_step
from reshuffle.torch._layout import Meaning

VERSION = 2
TO_DIVIDE_THE_REST = (
    "make the dataset with elastic=True to divide its rest, and give a StatefulDataLoader's state to "
    "reshuffle.torch.load_loader_state()"
)
TO_TELL_FIRST = (
    "Give a StatefulDataLoader's state to reshuffle.torch.load_loader_state(), and load any other before "
    "set_epoch()"
)

State = Mapping[str, Any]


class Division(NamedTuple):
    """The fields of a state that fix which samples its count stands for."""

    job: str
    epoch: int
    checkpoint: str | None
    """Present if the epoch had been divided anew before."""
    members: list[str]
    local_ranks: list[int]
    """For each member, or one number for all."""
    tail: str
    """The text of a `Meaning`."""

    @property
    def kind_of_tail(self) -> str:
        return self.tail.split()[0]

    @property
    def in_outline(self) -> "Division":
        """Without what `View.resumed` can take a count across."""
        return self._replace(tail=self.kind_of_tail)

    @classmethod
    def saved_in(cls, state: State) -> "Division":
        return cls(*(state[name] for name in cls._fields))


def saved(division: Division, start: int, consumed: int | None, length: int) -> dict[str, Any]:
    """The state of a rank that began at sample `start` of its `length`, and has `consumed` some since."""
    trained = start + (consumed or 0)
    # Never move on under "uneven": another rank may have samples left, and all must ask for one epoch.
    is_over = trained >= length and not division.tail.startswith("uneven")
    return {
        "version": VERSION,
        **division._asdict(),
        # Stop at the end, since steps times batch size overshoots after a short last batch.
        "start": min(trained, length),
        # What every rank has trained on, as far as its samples reach. Only a count by the caller tells.
        "trained": MAX_COUNT if is_over else None if consumed is None else trained,
        "resume_at": division.epoch + is_over,
    }


def for_ranks(state: State, counts: Mapping[str, int]) -> dict[str, Any]:
    """The state that serves only these ranks, each from its own count.

    The counts take the place of the common one, since torch.distributed.checkpoint may take each field of a
    state from another rank.
    """
    return {**state, "trained": json.dumps(counts, sort_keys=True), "resume_at": state["epoch"]}


def is_by_rank(state: State) -> bool:
    return isinstance(state["trained"], str)


def before_any_epoch() -> dict[str, Any]:
    """It has the keys of any other state, since torch.distributed.checkpoint loads only those it finds."""
    unknown = dict.fromkeys((*Division._fields, "trained"))
    return {"version": VERSION, **unknown, "start": 0, "resume_at": 0}


def loaded(state: State) -> dict[str, Any]:
    """A saved state in the present version. Empty if it is from before any epoch."""
    # The first states had no version, and otherwise the fields of version 1.
    if (version := state.get("version", 1)) not in (1, VERSION):
        raise StateMismatch(
            f"the state has version {version}, and this reshuffle reads only up to version {VERSION}; "
            "install the reshuffle that saved it, or skip load_state_dict() to redo its epoch"
        )
    if state.get("epoch") is None:
        return {}
    plain, stamp = unstamped(state)
    return {"checkpoint": None, "trained": None, "stamp": stamp, **plain}


def to_save(state: State, stamp: str) -> dict[str, Any]:
    """With the stamp, and without what only a loaded state has."""
    return stamped({name: state[name] for name in before_any_epoch() if name in state}, stamp)


def has_begun(state: State) -> bool:
    """Whether some rank may have trained on a part of its epoch."""
    layout = Meaning.parse(state["tail"]).layout
    has_count = state["trained"] != 0 or state.get("is_mid_round")
    return bool(has_count or state["checkpoint"] or (layout and layout.legs))


def is_within_its_epoch(state: State) -> bool:
    """Whether some of its epoch is done, and some is left."""
    is_begun = bool(state) and any(state[it] for it in ("start", "trained", "checkpoint"))
    return is_begun and state.get("resume_at", state["epoch"]) == state["epoch"]


def epochs_begun(state: State) -> int:
    """How many epochs some rank may have trained on, or has left behind."""
    return int(state["epoch"]) + has_begun(state) if state else 0


def start_of(state: State, rank: str) -> int:
    """The index at which a rank resumes, perhaps beyond the end."""
    if not is_by_rank(state):
        return int(state["start"] if state["trained"] is None else state["trained"])
    counts: dict[str, int] = json.loads(state["trained"])
    if rank not in counts:
        raise PositionUnknown(
            f"this state has the count of rank {min(counts)} but not of rank {rank}, which may have trained "
            "on another number of samples. Load each rank's own state. To save one state for all, call "
            'state_dict(consumed=N) on all ranks at once. If all had this count, set state["trained"] = '
            f"{counts[min(counts)]}"
        )
    return counts[rank]


def start_in(state: State, division: Division, rank: str) -> int:
    """As `start_of`, but raises if the state is of another division."""
    check_job(state, division.job)
    outline = Division.saved_in(state).in_outline._asdict()
    for name, value in division.in_outline._asdict().items():
        if outline[name] != value:
            other_way = TO_DIVIDE_THE_REST
            if name == "members" and len(value) == len(state[name]):
                other_way = f"launch with `reshuffle run --members {','.join(state[name])}`, or {other_way}"
            raise _mismatch(outline, name, value, other_way)
    return start_of(state, rank)


def check_epoch(state: State, part: Slice) -> None:
    """Raises if samples have been added to the epoch that the state has begun."""
    check_job(state, part.job)
    if part._table and has_begun(state) and state["resume_at"] == part.epoch:
        meaning = Meaning.parse(state["tail"])
        check_order(part, meaning.steps, meaning.order)


def checkpoint_for(state: State, division: Division, readers: int | None) -> str | None:
    """What a state has trained on, for the rest of its epoch to be divided anew."""
    check_job(state, division.job)
    if state["trained"] is None:
        raise StateMismatch(
            "the state does not say how far training had come, so the rest of its epoch cannot be divided "
            "among other ranks; save state_dict(consumed=N), give a StatefulDataLoader's state to "
            "reshuffle.torch.load_loader_state(), or skip load_state_dict() to redo the epoch"
        )
    if is_by_rank(state):
        raise PositionUnknown(
            "the ranks may have trained on different numbers of samples, so the rest of this epoch cannot be "
            "divided among other ranks; finish it on the same number of machines and ranks, with "
            f"`reshuffle run --members {','.join(state['members'])}` if the machines are new"
        )
    if readers:
        return at_step(_steps_taken(state, readers))
    # A machine's ranks take turns through its slice, so together they have trained on the start of it.
    counts = [state["trained"] * ranks for ranks in state["local_ranks"]]
    trained = counts[0] if len(counts) == 1 else dict(zip(state["members"], counts, strict=True))
    pad = division.kind_of_tail == "pad"
    text = checkpoint(state["members"], trained, after=state["checkpoint"], pad=pad, job=division.job)
    # A state names its job itself, and must give the same text on a rank that has only loaded it.
    return text.partition("@")[0]


def in_whole_epoch(state: State, readers: int) -> State:
    """The same place, counted from the epoch's first step, if the ranks' turns allow that."""
    first, ranks = int(state["checkpoint"]), state["local_ranks"][0] * len(state["members"])
    before, beyond = (first, 0) if state["tail"].startswith("steps") else divmod(first * readers, ranks)
    if beyond:
        return state
    whole = {**state, "checkpoint": None, "start": state["start"] + before}
    if is_by_rank(state):
        return for_ranks(whole, {rank: it + before for rank, it in json.loads(state["trained"]).items()})
    return (
        whole if state["trained"] is None else whole | {"trained": min(state["trained"] + before, MAX_COUNT)}
    )


def _steps_taken(state: State, readers: int) -> int:
    first, trained, ranks = int(state["checkpoint"] or 0), int(state["trained"]), state["local_ranks"]
    meaning = Meaning.parse(state["tail"])
    has_legs = meaning.layout and meaning.layout.legs
    if meaning.kind == "steps" or trained == MAX_COUNT or not (trained or has_legs):
        return first + trained
    steps, beyond = divmod(trained * int(ranks[0]) * len(state["members"]), readers)
    # Ranks that pass over holes are at different steps after equal counts of samples.
    if beyond or meaning.passes_holes or len(set(ranks)) > 1 or readers % len(state["members"]):
        raise _not_between_steps(readers)
    return first + steps


def _not_between_steps(readers: int) -> StateMismatch:
    return StateMismatch(
        "the state was not saved between two steps, so it resumes only on the machines and ranks that saved "
        f"it. To save one for any, read through dataset.batch_sampler(); or make batch_size x ranks a "
        f'multiple of the {readers} readers, with tail="drop" or "pad"'
    )


def check_job(state: State, job: str) -> None:
    if state.get("job", job) != job:
        other_way = (
            "start the job with the corpus, --seed, --scheme and --spare that it had (and any --readers, "
            "--order-seed, --epoch-offset, --epoch-samples and first --mix), "
            "and with its --manifest if files have been added or an earlier version began it"
        )
        raise _mismatch(state, "job", job, other_way)


def _mismatch(state: State, name: str, value: object, other_way: str) -> StateMismatch:
    return StateMismatch(
        f"the state was saved with {name} {state[name]}, not {value}, so its position means nothing "
        f"here; skip load_state_dict() to begin the epoch from its start, or {other_way}"
    )
