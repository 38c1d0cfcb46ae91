# Where the time goes

## The question

One machine cannot answer it, since its workers share one disk, one page cache and no network: when 240 machines, whose slices do not fit in their
memory, shuffle and read samples of about 1 MB, how far is the period from what their network, disks and processors allow? Is the rest spent
working, waiting, or on the last few machines?
