# A first pass in file order

## The problem

A first epoch went by sample id, and ids are ranks by size and a hash of the key. So neighbours in the stream lay in different shards. A lone sender with a manifest made one request
for each sample. Several senders each made mirrors of their share, and then asked one another for samples, so each port took in 2.6 slices where 1.75 will do.

## The choice

Under `peers` a sample of the first epoch has one receiver, so any order lays the same layout. Senders cut the shards, in a row, into the usual 1,024 segments.
