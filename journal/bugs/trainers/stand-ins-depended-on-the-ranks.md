# Stand-ins depended on the ranks

**Found by** a tester.

**How it showed.** With readers and `on_error="replace"`, most global batches with a bad sample differed between one rank and four.

**Cause.** The stand-in was a copy of the first good item of the rank's own part.

**Fix.** With readers it is the same reader's next good sample, or else its previous one. That costs one more read and transform.

**Still open** under `"skip"`, if a rank's whole part is bad. It must step on something, and one rank alone would only skip.
Also under `"replace"`, if a resume fetches only steps in which that reader has no good sample.

**Tests.** `test_replacements_leave_the_global_batches_the_same_on_any_ranks`.
