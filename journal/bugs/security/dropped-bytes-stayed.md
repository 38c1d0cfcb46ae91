# A dropped sample's bytes stayed on a disk

**How it showed.** In seed 400390060130 of the simulation, a worker was ready for an epoch and still had the bytes of a dropped sample. No slice was wrong, and no trainer got the sample.

**Cause.** An old ledger and old disks had taken the job back to before its first release, which the fault model allows. A trainer still named the lost release, so the judge expected the erasure that follows a first release.
The worker erased only what a *readable* release was made without, and had none. But nobody can ever read a sample that was dropped before the first release, so it now goes at once.

Reading that code showed two more ways for bytes to stay. No seed had found either.

| way | fix |
|---|---|
| The worker counted the removals that it had carried out. If a record is overruled, another drop can have the same number, and old copies of its samples stayed in the free room. | It compares the removals themselves. |
| A plan with no goal, or for the rest of an epoch, keeps all that is held. So an XOR of a dropped sample could outlast the one overwriting of the free room, and was then only freed. With the corpus, that gives the sample back. | The free room is overwritten again under the first plan that has a goal. The rest of an epoch keeps only the XORs that the next epoch's step would use, which costs a job with drops one more plan at a resume. |

To give up all XORs at once would be simpler. But a restarted worker cannot know what it has erased, so every resume of a job that ever dropped a sample would lose its side information.

**The judge** now also looks for each dropped sample's XOR with any one other, and expects the erasure before a first release. With the old worker, 1,000 seeds with extra restarts found no such XOR, so a unit test shows that case.
It also had a mistake of its own: a trainer that held a lost release *later* than the record's made it demand the erasure of samples that the record's release still has.

**Tests.** `crates/worker/src/cache/tests/erasure.rs`, and that seed in `crates/sim/tests/seeds.rs`.
