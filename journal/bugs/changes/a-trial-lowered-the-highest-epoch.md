# A trial lowered a job's highest epoch

A tester tried one machine alone, and then launched the job with it. An addition then changed epochs that had been trained. The record of the trial outranked that of the job, and only changes were united across records.

The next ballot now also takes the highest epoch of any record that it overwrites. A master fetches an outranked record of another launch once for that.

Test: `test_a_machine_that_was_tried_alone_does_not_lower_the_highest_epoch`.
