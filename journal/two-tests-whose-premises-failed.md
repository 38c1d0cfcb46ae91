# Two tests whose premises failed now and then

**`test_a_read_that_waits_for_a_bad_file_goes_on_once_that_is_dropped`** deletes a file, and expects a read to wait for it until it is dropped.
With the drop delayed by 2 s, the deleted file's sample came in 2 of 72 runs. In the run that recorded when, it came before the drop, which is right.
Under rounds the sender is still at work when the file is deleted, so it had presumably read it already. The test now restarts the sender; that gave 0 of 60. What it asserts is unchanged.

**`test_a_launch_outlasts_a_slice_that_takes_longer_than_its_timeout_to_read_back`** checks that its slow disk held the launch up for over 15 s. Once it took 14.1 s, and the launch had rightly gone on.
Each read is now delayed by 600 ms, not 400, which asks more of the launch.

The Trainer's test program had a race of its own: rank 0 renamed a checkpoint's folder while rank 1 still wrote into it. It now waits for all ranks first.
