# A worker never restarted on a full XFS disk

Found by a tester of the job's record. The worker waited for room to make its socket, while only it could have given room back.

**Cause.** A socket needs a new inode at each start. XFS makes none unless it can set aside some dozens of blocks, which it then does not use.

**Fix.** The worker takes the last megabyte of its data file into memory, zeros and cuts it, makes the socket, and writes it back. Running without a socket until side information has been given back was not chosen: that needs a master, and a spare.

**Cost.** If a neighbour takes the room in that moment, or the worker dies, those samples are fetched again. Every read is checked against its hash, so no trainer sees the zeros. There is one loan a start. A file system that is out of inodes, or a data file shorter than what XFS sets aside, still makes the worker wait for room, and say so.

**Test.** `test_a_worker_restarts_where_a_full_disk_refuses_even_its_socket`, with a spare and with none.
