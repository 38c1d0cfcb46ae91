"""A job that is founded anew has no `corpus drop` of its predecessor's, and refuses a state that had one."""

import pytest
from torch.utils.data import DataLoader

import reshuffle
from reshuffle.torch import Dataset, EpochLoader, Stream

KINDS = {
    "dataset": lambda dataset: dataset,
    "loader": lambda dataset: EpochLoader(DataLoader(dataset, batch_size=1)),
    "stream": Stream,
}


def train(job, kind, state=None):
    """Returns the state after four more samples."""
    source = KINDS[kind](Dataset(job.socket("w0"), tail="pad", transform=lambda key, _: key))
    if state:
        source.load_state_dict(state)
    if kind != "stream":
        source.set_epoch(0)
    items = iter(source)
    for _ in range(4):
        next(items)
    if kind == "dataset":
        return source.state_dict(consumed=4)
    source.commit(4)
    return source.state_dict()


@pytest.mark.parametrize("kind", KINDS)
def test_a_state_from_after_a_drop_resumes_only_where_that_was_repeated(up, corpus, tmp_path, kind):
    (tmp_path / "keys").write_text("\n".join(list(corpus)[:3]))
    first, forgetful, repeated = (up(1, "--readers", "2") for _ in range(3))
    for job in first, repeated:
        job.command("corpus", "drop", "--keys", tmp_path / "keys")
    state = train(first, kind)
    with pytest.raises(reshuffle.StateMismatch, match="3 samples had been added or dropped"):
        train(forgetful, kind, state)
    assert train(repeated, kind, state) == train(first, kind, state)
