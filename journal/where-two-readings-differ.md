# Where two readings differ, raise

**The problem.** Three wrong answers were listed as limits, since a right program looks the same. In each we had picked the likelier reading in silence.

**The rule.** Raise where the two readings give different results, and only there. The error names a way on that is exact for both.

| raises | the right program that is refused too | its way on | test |
|---|---|---|---|
| `consumed=` fits both steps and a sum of lengths | Behind a prefetcher, after drops of exactly whole batches | `batches=` | `test_a_sum_of_lengths_is_refused_once_a_batchs_worth_was_dropped` |
| The global generators moved while a prefetcher's thread read for a replica | A fixed transform beside a loop that draws on the CPU, by timing | `num_workers=1` | `test_a_replicas_ranks_draw_the_same_numbers_on_any_thread_or_raise` |
| An evaluation batch has fewer labels than samples, no count of tokens, and no field with a row for each | A collator with unlabelled samples | A row of labels for each | `test_the_trainer_refuses_a_batch_of_unequal_fields_from_which_a_collator_has_dropped_samples` |

To refuse every transform on a prefetcher's thread would not depend on timing, but would stop all programs with a fixed one.
To make stages declare their kind was tried for the same purpose. It failed 30 of 52 tests of streams, among them those of stored states.
