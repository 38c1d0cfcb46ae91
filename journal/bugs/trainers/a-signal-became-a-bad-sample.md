# A signal became a bad sample

**Found by** a reading of the code.

**How it showed.** Under `on_error="skip"`, an exception that a signal handler raised within the transform was swallowed, and a good sample was skipped.

**Cause.** Python runs a handler on top of any code.

**Fix.** An exception passes through if its traceback has a call with a signal's number and the calling frame, as only a handler gets. Looking the handler up would miss one that removes itself. Timers' signals still count, since a transform may limit its own time with one.

**Tests.** `test_an_exception_of_a_signal_handler_is_no_bad_sample_unless_it_is_a_timers`.
