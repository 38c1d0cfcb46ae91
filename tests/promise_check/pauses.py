"""Tells a process that it was paused. Import it before anything starts a thread.

A handler would not do: the signal may go to another thread, which may run only after the main one has looked.
Blocked, the signal still wakes the process, and is pending before any thread runs again.
"""

import signal

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])


def was_paused():
    """Since the last call."""
    return signal.sigtimedwait([signal.SIGCONT], 0) is not None
