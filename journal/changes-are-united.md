# A job's changes are united, and not outranked

Ballots order the records of one launch. A new launch or a forced ballot can outrank a record that it never heard of. That is right for members and releases, but testers showed several ways in which it lost a confirmed drop.

| option | outcome |
|---|---|
| Rank records by their changes | Not built: two records can each have a drop that the other lacks |
| Fetch every holder's record | Not built: each may have 3 MB of drops |
| Put a mark of the changes in each record's label, and fetch one record for each unknown mark | Chosen. It adds one number to a hello, and changes no stored format |

The next ballot adds what those records and the change files have. The files are read again when a master begins to lead or a worker joins. Only a ballot that could have missed a change waits for them, so an outage of the store stops no takeover among running workers.

- **Unnamed runs are one job within a launch.** The first plan was to unite only one run's records. But the launch overwrites the others, so an unnamed spare would still have undone a drop. The price is that a drop in a trial of the very same line reaches the job.
- **A proposal's drops count too.** A holder that stopped during a release has its confirmed drops only in an uncommitted record. An unconfirmed change "may yet be made", so nothing is promised against it.
- **Two different additions use the same ids.** The second holder is turned away, and its folder stays. Only the last addition of a mere proposal gives way. A committed addition whose file was never written cannot be told from a confirmed one, and is refused too.
- **An addition that a running job learns of late begins after its last release,** since trainers have those slices. The files then take the later epoch.
