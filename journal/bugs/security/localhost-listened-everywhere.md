# A sender at localhost listened everywhere

Found by a tester of security, with `--answer-at localhost:PORT --insecure`.

**Cause.** Many machines know their own name as a loopback address, so any such name was widened to all addresses.

**Fix.** `localhost` is not.

**Test.** `test_a_sender_at_localhost_answers_only_there`.
