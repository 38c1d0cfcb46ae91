# Three leads in streams and layouts

**Found by** a tester of the latest fixes.

| how it showed | cause | fix | test |
|---|---|---|---|
| `laggards="skip"` refused a merger by length. | It looks at the next item, which passed for a prefetcher's race. | Only draws on another thread are refused. What such a stage holds is owed, so a resume skips the same samples. | `test_skipping_ranks_resume_exactly_behind_a_merger_that_looks_at_the_next_item` |
| A stage that filters and adds separators made a later merger's resume raise after a drop. | Its rejected samples were looked for in the merged item. | They are struck at that stage. | `test_a_stage_that_filters_and_adds_a_separator_may_come_before_a_merger` |
| A layout of over 16 kB took a descriptor at each `set_epoch`, and a pickled dataset read another file. | Each `set` made a file, and a copy had only its number. | The same text keeps its file, and a copy gets its own. | `test_a_long_layout_takes_one_descriptor_and_its_copy_outlives_it` |

**Cost.** None.
