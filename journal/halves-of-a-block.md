# Halves of a block

A `grid` worker took in 1.27 slices an epoch, and its port set the period. A block has both of a braid's packets of a tick, and most seats use one.
Now the block crosses the link whole, and its relay passes each worker only the packets that its seats hear.
