# A former head answered from its outdated record

Found by testers of the guides and of launches. `run` named a stale `--epoch-offset`, and `slice --members` listed dropped samples.

**Cause.** Both read a master's folder that a later launch had left behind.

**Fix.** `run` names no offset there, and `slice` refuses for a job with readers.

**Test.** `test_a_former_head_names_no_offset` and `test_slice_does_not_answer_from_a_former_heads_record_of_a_job_with_readers`.
