# Two billion samples on 1,000 workers

## The question

Does a whole job of 2 billion samples run on 1,000 workers, with one replaced in each epoch, and are its slices right?

One machine cannot say. A worker with a slice of 2 million peaks at about 1 GB, so 1,000 need a terabyte, and a machine of 125 GB holds a tenth of them.
It has shown each dimension alone: 1,000 workers with short slices, and a few workers with slices of 2 million. What only the whole job can show is their product:
senders that plan for 2 billion, a million connections that each carry 2,000 samples, and a master that waits for workers whose turns are long.

The smallest cluster that holds it has about 50 machines of 32 GiB for the workers, and a few for the senders.
