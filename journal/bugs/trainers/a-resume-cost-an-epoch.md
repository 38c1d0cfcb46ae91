# A resume cost an epoch if the last batches had taken no step

Who found it was not recorded.

**How it showed.** A loop stepped on every fourth of 13 batches, saved after each epoch, and counted its epochs itself. After a resume its first pass had one batch, so it
trained for one epoch too few.

**Cause.** [The position is that of the last step](position-counted-batches-handed-out.md), and so lay in an epoch that the loop had left.

**Fix.** The state also notes the epoch that the loop had come to. After a resume that is `next_epoch`, as it was before the stop, and those batches lead its pass. Dropping them would lose them for a loop
whose gradients wait for the next epoch's step. `set_epoch` with the earlier epoch gives them a pass of their own.

So does a loop that starts at `next_epoch`, since after the last epoch no pass is left for them to lead, and a step after the loop missed them. Such a loop makes the same calls as one that only logs the number, so its source decides:
the value must start a `range` or a `while`, at once, under a name, by way of a `return` or as a function's argument (`torch/_source.py`). A name that is assigned again does not count.

That rule once read a single line, so a formatter's break after `range(` hid the loop, and 8 of 40 samples were missed (`formatted_range_is_not_seen`, found by a tester of the clients).
It now reads whole statements, at the cost of parsing the file. `test_a_loop_from_the_next_epoch_may_be_broken_over_lines` shows it.
A statement that begins in mid-line is left as it is: a tester of that fix found that it overwrote the head of a `for` on the same line. The next test shows that.

At first a loop that had read `next_epoch` on all ranks got such a pass too. But one that only logged it then ran an epoch too few, one that read it on one rank and sent it to the others ran one too many, and
any other did its work for the end of an epoch twice. Now any other read is only a read, and the ranks have nothing to ask each other.

A loop has not left its epoch while a wrapper holds batches of it, or if an exception has stopped it at the last batch.

**Cost.** That one pass is longer than `len(loader)`, so its steps fall on other batches. A loop that gives them their own pass does its work for the end of that epoch twice.

**What stayed open then.** If the number reaches the loop in another way, or there is no source, a step after the last epoch still misses them. To take every read for a loop's start was tried, as above.
It cost an epoch, where this costs less than one step.

**Tests.** `test_a_loop_that_counts_epochs_itself_resumes_after_batches_that_took_no_step`, `test_a_loop_that_counts_epochs_itself_may_log_the_next_epoch_on_all_ranks`,
`test_ranks_get_equal_passes_whichever_of_them_read_the_next_epoch`, `test_batches_that_took_no_step_lead_the_next_epoch_in_any_loop`, `test_a_step_after_the_last_epoch_gets_the_batches_that_waited_for_it`,
`test_a_loop_may_be_handed_the_next_epoch_as_an_argument`, `test_a_loop_from_the_next_epoch_has_a_pass_for_batches_that_took_no_step`, `test_a_rank_that_reads_the_next_epoch_for_all_gets_the_same_passes_as_they`.

**None of this is open now.** [The program now commits its position](../../the-position-is-committed.md), and the loader guesses nothing.
