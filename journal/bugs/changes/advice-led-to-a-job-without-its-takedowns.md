# Advice led to a job without its takedowns

A tester followed the errors word for word. The refusal of another manifest advised `--new-job`, and the warning that followed advised repeating drops, which names no takedown. The guide also said that deleting the staging folder erases a sample, which left it in the folders of finished jobs.

The refusal and the warning now say that a new job has only the takedowns beside its own manifest, and the guide names every folder.

Test: `test_the_advice_for_other_samples_names_the_takedowns`.
