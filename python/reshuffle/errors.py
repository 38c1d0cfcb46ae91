"""What can go wrong, sorted by what the caller should do next."""


class Error(Exception):
    """The base of reshuffle's own errors."""


class Unreachable(Error, ConnectionError):
    """No worker listens on the socket."""


class Timeout(Error, TimeoutError):
    """A wait ran out; the message says for whom. The request still stands, and may be made again."""


class Refused(Error):
    """The worker will not do this, and asking again will not help."""


class SliceExpired(Refused):
    """The slice was given up when this machine's trainers asked for another epoch."""


class SampleDropped(Refused):
    """The sample was dropped after its slice was handed over, and cannot be read any more. Pass over it."""


class Removed(Refused):
    """This machine's worker is no longer a member of the job."""


class Unreadable(Error, OSError):
    """The worker has a good copy of the sample, but this process cannot read it."""


class MembershipMismatch(Error):
    """The job's members are not the workers that the process group reads from."""


class StateMismatch(Error):
    """A saved position belongs to another job, mix, membership, rank or version of reshuffle."""


class PositionUnknown(StateMismatch):
    """Nothing has said which batches were trained on. The message names the line to add."""


class DividedTwice(Error):
    """A sampler or a framework divides a dataset that is already divided. The message names the fix."""


class EpochRepeated(Error):
    """A dataset is read a second time with no new `set_epoch`. The message names the fix."""


class TooManyErrors(Error):
    """The transform has raised on more of a rank's samples of one epoch than `max_errors` allows."""


class FellBehind(Error):
    """One rank of a `Stream` is a whole epoch behind another. The message names it, and the fix."""
