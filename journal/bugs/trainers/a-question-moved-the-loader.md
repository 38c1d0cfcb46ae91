# A question moved the loader

**Found by** a tester.

**How it showed.** A resumed loop tested `n == loader.next_pass_length()` at each batch. It never took its last step, and exited with 0.

**Cause.** Once the last batch was handed out, the call went on to the next epoch and gave that one's length.

**Fix.** It answers for the present pass until the last batch is committed or an epoch is named. An open iterator cannot be the sign, since a prefetcher's has run out.
A loop with no `set_epoch` that leaves its last batch uncommitted could now take that answer for the next pass, so that pass raises if it differs. The call also no longer goes back to the epoch of owed batches.

## A loop that reads a step's batches first

**Found by** a later tester.

**How it showed.** `for group in itertools.batched(loader, 4)` asked at each batch of a group. Its short last group had run the iterator out, so a resumed pass got the next epoch's length, lost its last step, and exited with 0.

**Cause.** An iterator that ran out on the loop's thread, with no commit ever behind the reads, was taken to mean that the loop had no batch in hand. That guess was [added](what-the-rules-for-trainers-bred.md) to end a hang:
if a filter drops only one rank's last batch, and all ask between passes, that rank answers for the old pass and asks for no epoch, while the others wait for one.

**Fix.** The guess and its state are deleted. Only a commit, `end_epoch` or `set_epoch` ends the present pass for a question.
In a loop that commits marks, a question about an epoch that the program has not named now waits as [a peek](../../a-peek-on-one-rank.md) does, so a rank that is held up in a collective call has its listener ask. That also ends the same hang behind a prefetcher, which was a known issue.

| other design | why not |
|---|---|
| Keep the guess, unless the program has asked within the pass | A loop that asks only in its last group still loses its step in silence |
| Keep the guess for a program that has asked before the pass | One more guess, with the same silent loss when it is wrong |

**Cost.** A loop that leaves its last batch uncommitted, and asks *before* `set_epoch`, makes the same calls as one that asks in its last group. One of the two must lose, and this one can be told: its next pass raises if the lengths differ, as after a resume.
Of 72 combined loops (plain, in groups, behind a queue or a merger; asking before or after `set_epoch`, at each batch or at the last; stepping on, dropping or carrying the last batches), ten got a wrong length before and none does now.
Two that worked now raise, both of that kind, as they did already behind a prefetcher. With marks, a question before `set_epoch` also writes twice to the process group's store.

**Tests.** `tests/test_questions_and_looks.py`.
