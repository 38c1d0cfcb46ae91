"""How the rig fails, so that a test of an open bug can tell that from the bug."""


class RigError(AssertionError):
    """The rig could not do what a test asked of it, such as start a job or run a command."""


class GaveUp(RigError):
    """A wait has outlasted the rig's patience."""


def require(condition: object, problem: object) -> None:
    if not condition:
        raise RigError(problem)
