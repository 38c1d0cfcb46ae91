# A former head answered from its outdated record

Found by testers of the guides and of launches. `run` named a stale `--epoch-offset`, and `slice --members` listed dropped samples.

**Cause.** Both read a master's folder that a later launch had left behind.

**Fix.** `run` names no offset there, and `slice` refuses for a job with readers.

**Test.** `test_a_former_head_names_no_offset` and `test_slice_does_not_answer_from_a_former_heads_record_of_a_job_with_readers`.

**Likewise,** `status` there said that no master runs. Commands now ask the masters of the folder's last launch (`test_a_former_heads_folder_leads_to_the_launch_that_it_is_in`).
And `slice` divided an earlier epoch among today's members. It now asks for `--members` if the master's figures or events show a change since (`test_slice_does_not_divide_an_earlier_epoch_among_later_members`).
