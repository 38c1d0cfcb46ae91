# A link lost its takedown's manifest

**Found by** a developer who read the code.

**How it showed.** A job's link moved on to a manifest with other `--columns`, and a row was taken down there. That folder was deleted before the job had looked. The job only warned, and trained on the row.

**Cause.** The takedown also lay beside the link, but only its own manifest ties it to a row.

**Fix.** `takedown` keeps a copy of a manifest of rows beside each link to the file, as `LINK.made-on-ID`.

**Left.** Behind a link to a folder, the takedown itself is deleted with that. Nothing then tells it from one that was never made.

**Test.** `test_a_link_keeps_what_ties_its_takedown_to_a_row_once_its_target_is_deleted`.
