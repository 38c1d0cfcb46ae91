# Nodes gave up for want of a manifest

**How it showed.** In mid-job a master or a sender exited with 2, after which nothing restarts it. Found by testers of the core and of the operator's tools.

| case | cause | fix |
|---|---|---|
| `emptied_manifest_ends_the_node` | A manifest that was emptied, or whose first sector was zeroed, passed for somebody else's file. | A file of only zeros, or of zeros and then a manifest's end, is a damaged manifest. |
| `outage_is_bad_input` | A node with no manifest took an outage of the store for bad input. | It waits, and says so. |
| `new_sender_exits_while_the_corpus_is_amiss` | It took a mount that was away, or a shard that was being copied again, for bad input. | A sender waits if a master says that an epoch has been released, and a master if its record names that place. |
| the same, `--changed` | A sender that had indexed a changed corpus took that for another one. | The master says where the job's lies. If it is the same place, the sender waits until that is put back. One that came with a manifest of other samples is still refused. |
| `index_under_a_job --run` | Once a change to the corpus had been indexed, `run` refused its undoing as another change. | It goes back to its folder's manifest if the corpus gives that. |

**Cost.** A `master` or `sender` with no manifest that is given a host which does not answer waits with a warning, as does a sender with a mistyped path that joins a job under way.

**Tests.** In `tests/test_replacements.py`, from `test_a_node_makes_a_manifest_anew_that_has_lost_its_start` to `test_a_node_with_no_manifest_waits_out_an_outage_of_the_store`.
`test_a_change_to_the_corpus_can_be_undone_after_it_was_indexed` in `tests/test_run.py`.
