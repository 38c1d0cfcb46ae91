# Rows that compress unevenly cost over half

Found in the review of 0.1.0.

**How it showed.** With one row in six an image and the others padded, every fourth epoch cost 0.79 of uncoded, with no warning.

**Cause.** Phases hold equal bytes before compression, so one held nearly all the stored bytes. The forecast sorted the stored sizes again, and so
judged another job.

**Fix.** If a phase of the default ring holds over twice its share of the stored bytes, samples are ranked by stored size. Those epochs now all cost
0.19. The digest says so, since the ids can be the same by either size while the slices are not. Other corpora keep their slices: prose of four
spreads of length, source code and padded tokens all did. A first criterion, which weighed stretches of ids without the layout, changed the pinned
slices. The forecast keeps both sizes, and warns a job that has the old ranking or another spare.

**Cost.** Such a corpus has other slices than under 0.1.0, whose jobs need `--corpus-rules 0.1.0`. Its slices depend on the frozen encoder.

**Tests.** `test_epochs_cost_under_half_though_only_rows_of_some_sizes_compress` in test_formats.py, and
`a_layout_is_judged_by_the_sizes_that_it_was_made_for` in caveat.rs.

**Cases.** `corpus/uneven_rows_over_half`.
