# Image labels were wrong

Found in the review of 0.1.0.

**How it showed.** With `--exclude val` every label was 0. With a split `valid/` and a class `valid`, every validation image had that class.

**Cause.** Classes were sought below a shared folder only if there was a validation split, and a tie between depths in the split went to the
shallowest.

**Fix.** They are sought below it also after an exclusion, below a lone `train`, and below splits that are all trained on. The split's own folder is
no class, and the depth that names the most classes wins.

**Cost.** A job of 0.1.0 whose classes would change needs `--corpus-rules 0.1.0`, and then keeps its labels.

**Tests.** `test_labels_are_the_classes_whatever_becomes_of_a_split_with_the_name_of_one` in test_image_folder.py, and those in `classes.rs`.

**Found later.** ImageNet-100's `train.X1` to `train.X4` were its classes; classes now lie below training folders however many there are. And a job whose
labels alone had changed kept its id, so `run --new-job` did not replace it, and its checkpoints passed. The digest now says if the labels are not those of
0.1.0. `test_run_keeps_such_a_job_until_the_user_gives_it_up` in test_stored_state.py shows it.

**Cases.** `corpus/image_labels_wrong`, `trainers/image_labels_wrong_if_a_class_has_the_splits_name`.
