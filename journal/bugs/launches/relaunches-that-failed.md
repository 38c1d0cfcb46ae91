# Relaunches that failed

Found by testers of the operator's tools, of stores and of failing disks, and in reviews. The tests are in `tests/test_relaunches.py`.

| how it showed | cause | fix |
|---|---|---|
| A job of 0.3.0 that had added samples and deleted a dropped file was refused under other ranks. | A machine stood in only with the additions' manifests in its folder, and 0.3.0 kept them in the cache. | Both places count. |
| A bad sector under `launch.json` failed every launch after the next. | Part of its block was written, which takes a read. | The file is made anew. |
| A manifest with a bad first sector "is not a manifest". | A read error counted as foreign content. | If its end is a manifest's, it counts as damaged, and is made again. |
| A blank master turned away an Energon job of 0.3.0. | Only manifests of an older format counted as a former job's. | So do those from before today's checks. Only a script that ran 0.3.0 has shown this. |
| `--replace` from a new head stopped a launch, and was refused over a mistyped `--manifest`. | A machine that could not open the path took that for harmless. | If the path is new, it leaves the stop to one that can open it. Cost: if no old machine can, stop the launch yourself. |
| The same, over a changed file. | Only a manifest in the job's folder was used for the check. | `--manifest` and the cache serve too. [With neither it remains](../../what-a-launch-cannot-tell.md). |
| One `run` for each GPU got "Address already in use". | All had one `NODE_RANK`. | The further ones are refused, and told why. |
