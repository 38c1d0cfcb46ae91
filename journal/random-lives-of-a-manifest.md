# Random lives of one manifest

**The problem.** In 0.5.0 most missed takedowns took two or three ordinary steps that no test had put together: a move and an old line, a link and an `index`, a cache and a launch. The six rules of [the manifest's place](one-door-to-the-manifests-place.md) were to close the whole kind. That needed a check by somebody who had not written them, and that goes by the guides.

## How it judges

[tests/manifest_lives](../tests/manifest_lives/__init__.py) types the real commands. It draws some 25 steps a life, with the manifest in a folder, in a bucket, under keys that may not list, or behind a cache.

| choice | instead of | why |
|---|---|---|
| rows carry ids, and a slice is read by its bytes | keys | a rename, or a row that moves up, changes what a key means |
| each place and each job's disks have what they know *for sure* and what they *may* know | one exact set | a refused drop may have taken effect, and a running job writes lost takedown files again. An exact model would copy the code |
| only launches that the guides promise must succeed, and every other refusal's advice is carried out | accepting any refusal | a product that refuses everything would pass. Where advice gives a choice, the seed picks |
| a failing request is named by its step, method and key | its number | requests are sent side by side, so their numbers differ from run to run |
| each step has its own seed | one for the life | `--shrink` can then leave steps out |

## On 0.5.0

31 of the seeds 0 to 39 ended in a breach. Two of those only show that it lacks `--moved-from`. The ways, each from a story that was read:

- A launch on a URL whose manifest had moved wrote a new one there, and trained on all that was down.
- The advice "give another URL" led to a job without its takedowns.
- A cached 404 hid a takedown from a running job, and from a new launch. A cached manifest outlived its move.
- A job whose store was down, or whose manifest had moved, released an epoch after the takedown's whole wait.
- A restarted trainer got rows that had just been taken down.
- `index` replaced a link, and a job on a link did not find its target's view.
- A job moved to a copy without being told.
- `--new-job` was refused on a URL's manifest once the corpus had grown.

## With the six rules

None of those came again. The lives, and questions that their model raised, found five more. All five are in 0.5.0 too, and each has a test in [test_lives_of_a_manifest.py](../tests/test_lives_of_a_manifest.py):

1. On machines that are all new, `--moved-from` did not ask the former place, so a stale copy lost a takedown.
2. A move asked the former place for its takedowns, but not for the job's drops.
3. If a line had lost its `--manifest` and a shard had changed, the refusal advised only `--new-job`, which trained on all that was down.
4. If a view's manifest had moved, the refusal advised making the view again, which wrote a new manifest with no takedowns.
5. A view that was made through a link was missing at its target.

The last sweeps had 140 fresh seeds, and 32 lives that 0.3.0 or 0.5.0 began. 156 were sound, and the other 16 ended in the first four of these. 313 short lives with a failing request were all sound; that is 2% of the faults.

## Wrong guesses

- Every `MANIFEST.<16 digits>` seemed to be a manifest that was set aside. Under `--source`, each source's own has such a name too.
- A takedown through a link seemed to belong to the target alone. It is kept under both names, so it stays when the link is turned.
- Takedowns are made with `--no-wait`, and were first held against every later epoch. A job whose look fails, or is slow, may rightly miss one, so those epochs are excused. Slow means 5 s for a new epoch, but only 1 s for a restarted trainer, which narrow keys took on a busy machine. The step `take_down_unheard` does wait the 31 s, and excuses nothing. It is only in the sweep.

## Cost and limits

The part in CI takes about 80 core-seconds. A short life has some 15,000 faults to try, at about a core-second each, so the sweep begins with the writes.
A launch has one or two machines on loopback, and one master. There is no etcd, `up`, mix or validation split, and no two commands run at once. Advice is recognized by its words, so a refusal that is reworded needs a line in `advice.py`.
