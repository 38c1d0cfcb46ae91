# The wait for a paused master was hidden

A tester paused the master for 3 s, and `wait_s` said 0.4. The time of a request was taken from its first report, which had lain unread in the socket. The earliest time that any report gives now counts.

Test: `test_the_wait_for_a_paused_master_counts`.
