# A relaunch needed a sound disk with room

Found by a tester of the job's record.

| how it showed | cause | fix |
|---|---|---|
| One flipped bit in `launch.json` locked the job out, with the advice to delete it. | It had no checksum. | It has one, and the nodes' records stand in for a note that fails it. Earlier versions' notes are read as before. |
| On a full disk `run` waited for room that only its worker could make. | The note and the socket's link were made anew. | The note is padded, and is overwritten in place if there is no room. The link is renamed. |
| `up --manifest` exited there. | It copied a manifest that it had. | Both commands do without a copy whose bytes they have. |

**Cost.** A crash while the note is overwritten in place loses what only it knows, such as the last launch's masters.

**Tests.** `test_a_flipped_bit_in_the_note_of_the_last_launch_locks_no_job_out` and `test_a_job_with_a_manifest_is_launched_again_on_a_full_disk`.
