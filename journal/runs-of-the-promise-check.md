# Runs of the check of promises

Every run of [the check](../tests/promise_check/README.md), by commit. Each breach is a bug, also if it is a known issue. Use new seeds each time.

| commit | runs | jobs | rounds | releases | jobs with a breach, by promise |
|---|---|---|---|---|---|
| 9c50b6a | the first runs | 417 | | | D26 in 27, D23 in 25, D11 in 24; also D24, D27, D28 and D33 |
| 9c50b6a | seeds 810501 to 810512: each transport, with and without etcd, 5 and 17 members | 44 | 275 | 3,374 | D26 in 8, D11 in 6, D23 in 5, D28 in 1 |
| 9c50b6a | trials of the new rounds | 8 | 19 | 350 | `liar`: D8, D10, D26 or D27 in all 4. `hung_sender`: D31 in its one |
| 943ee1b | trials of `failing_disk`, `one_power_cut`, `slow_port`, `lose_half`, `stays_down` and `--launches` | 16 | 117 | 1,080 | D74 in 1: an elastic launch that lost a machine as it began |
| ef3a08e | seeds 820601 to 820612, as above, but without six rounds whose bugs were still open | 27 | 185 | 1,869 | D26 in 1 |
| b14c9f2 | seeds 830701 to 830712, as above, with no round left out | 39 | 211 | 2,363 | none |
| b14c9f2 | `--launches`, seeds 41 to 43, and `liar`, seed 45 | 12 | 45 | 260 | none |
| 1c81eb8 | seeds 51 to 54 on the rounds that aim at masters, and 57 on `hung_sender` and `failing_disk` | 27 | 121 | 1,719 | none |
| 1c81eb8 | `--upgrade-from` 9c50b6a, seeds 55 and 56 | 8 | 48 | 574 | none |
| 5bdb37a | seeds 840801 to 840812, as above, with no round left out | 30 | 177 | 1,824 | D28 in 1. D23 and D26 in 1, below |
| 5bdb37a | `--launches`, seeds 61 and 62; `stays_down`, 63; `slow_port` with large samples, 64 | 6 | 34 | 163 | D28 in 1 |
| c2cdd93 | `remove_half` and `lose_half` with 17 members, seeds 71 to 73 | 3 | 4 | 86 | none |
| c96f0d6 | seeds 850901 to 850912, as above, with no round left out | 58 | 314 | 3,456 | D28 in 1. D35 in 1, below |
| c96f0d6 | `--launches`, seeds 850913 and 850914; `--upgrade-from` 9c50b6a, 850915 and 850916 | 11 | 87 | 797 | none |
| c96f0d6 | the check as it was for the first runs, seeds 850917 to 850920 | 20 | 127 | 1,536 | D28 in 1 |
| 54776ff | seeds 871120 to 871131, as above, with no round left out | 64 | 357 | 4,438 | none |
| 54776ff | seeds 871101 to 871112, as above, and 871132 to 871136, on `take_back`, `change_then_die`, `rollback`, `remove_half`, `lose_half`, `lose_etcd` and `power_cut` | 92 | 387 | 5,949 | none |
| 54776ff | `--launches`, seeds 871113 and 871114; `--upgrade-from` 9c50b6a, 871115 and 871116 | 11 | 86 | 716 | none |
| 54776ff | the check as it was for the first runs, seeds 871117 to 871119 | 15 | 97 | 1,080 | none |
| 4f03f2e | seeds 910101 to 910112, as above, with no round left out | 107 | 575 | 6,736 | none |
| 4f03f2e | trials of `--launches` with the frameworks, judged by the weights: seeds 1 to 5, and eleven from 910201 to 910414 | 32 | 206 | 649 | D76 in 1, below. Seven other reports were the check's own mistakes |
| 9c50b6a | the same, seed 910205, only stopped and preempted | 2 | 12 | 30 | D68 in both |
| 6253b07 | `--upgrade-from` 9c50b6a, seeds 910503 and 910504 | 14 | 93 | 1,156 | D28 in 1 |
| 6253b07 | `--launches`, seeds 910505 and 910506, and with `--upgrade-from` 9c50b6a, 910501 and 910502 | 9 | 80 | 219 | none |
| b51a1d2 with dcb24f4 | seeds 910601 to 910610, mostly on the rounds that aim at masters; `--launches`, 910611 | 43 | 193 | 2,344 | D122 in 1, below |
| a86d4cf | `take_back`, `change_then_die`, `rollback`, `remove_half`, `lose_etcd` and `power_cut`: seeds 910701 to 910720, ten with etcd and ten without | 135 | 481 | 7,372 | none |
| a86d4cf | no round left out, seeds 910723 and 910724; `--launches`, 910721 and 910722 | 19 | 143 | 1,044 | D28 in 1 |
| 8b8236a | `--launches`, elastic, on the rounds that lose machines: seeds 910801, 910916 and 910918 | 6 | 30 | 133 | D76 in 2, below |
| deea7a0 | no round left out, seeds 911001 to 911005; `--launches`, 911006 and 911007. Three began under 9c50b6a | 37 | 223 | 2,173 | D28 in 2 |
| deea7a0 | trials of `earlier_launch_wakes` with `--replace` | 3 | 11 | 100 | none |
| 4837325 | seeds 920001 to 920012, as above, with no round left out | 51 | 307 | 3,282 | none |
| 4837325 | large samples, seeds 920013 to 920015 and 920085; `--upgrade-from` 9c50b6a, 920016 to 920018, 920075 and 920086 | 40 | 222 | 2,733 | D28 in 1 |
| 4837325 | mostly `single_ranks`, `replaced`, `old_machine` and `far_jump`: sixteen seeds from 920031 to 920088 | 67 | 230 | 4,856 | none. Two reports were the check's own mistakes |
| 4837325 | with those and the last calm epochs, and no round left out: seeds 920041 to 920058 and 920094 to 920096 | 80 | 496 | 6,522 | none |
| 4837325 | `--launches`, with all five kinds of trainer: fourteen seeds from 920021 to 920084. Two began under 9c50b6a | 30 | 214 | 587 | D76 in 1, below. Two other reports were of PyTorch's doing |
| 9c50b6a | `old_machine`, `replaced` and `single_ranks`, seeds 920091 to 920093 | 9 | 40 | 916 | D23 in 3, D11 in 2. None in `old_machine` |
| 43036d6 | seeds 930001 to 930004 and 930011 to 930014: each transport, with and without etcd, 5 and 17 members, with no round left out | 46 | 255 | 3,219 | D28 in 1 |
| 43036d6 | large samples, seed 930018; `--upgrade-from` 9c50b6a, 930005 and 930015 | 16 | 109 | 1,345 | none |
| 43036d6 | the rounds that aim at masters, with `replaced`, `old_machine` and `liar`: seeds 930006 to 930008, 930016 and 930017 | 49 | 117 | 2,422 | none |
| 43036d6 | `--launches`, seeds 930009, 930010 and 930019 to 930022. One began under 9c50b6a, and two kept to the rounds that lose machines or launches | 11 | 87 | 240 | none |
| 0b4fb7c | seeds 930031 to 930036: four on the rounds that aim at masters, and two with no round left out | 26 | 117 | 1,742 | none |
| 0b4fb7c | `--launches`, with DDP and `EpochLoader`: seeds 930037 to 930039. One began under 9c50b6a | 3 | 28 | 65 | none |
| 54112db | seeds 940001 to 940004: each transport, with and without etcd, 5 and 17 members, with no round left out | 27 | 150 | 2,005 | none. One report was the check's own mistake, below |
| 54112db | large samples, seed 940005; `--upgrade-from` 9c50b6a, 940006 | 13 | 80 | 964 | D28 in 1 |
| 54112db | the rounds that aim at masters, with `replaced`, `old_machine` and `liar`: seeds 940007 and 940008 | 24 | 59 | 1,195 | none |
| 54112db | `--launches`, with all five kinds of trainer: seeds 940009 to 940012 | 9 | 66 | 217 | none |
| 5f73be9 | seeds 960001 to 960012: each transport, with and without etcd, 5 and 17 members, with no round left out | 118 | 671 | 8,137 | none. One report was the check's own mistake, below |
| 5f73be9 | large samples, seeds 960015 and 960016; `--upgrade-from` 9c50b6a, 960020 | 25 | 159 | 2,098 | D28 in 1 |
| 5f73be9 | the rounds that aim at masters, with `replaced`, `old_machine` and `liar`: seeds 960017 and 960018 | 20 | 69 | 1,206 | D28 in 1 |
| 5f73be9 | `--launches`, seeds 960013, 960014 and 960019 | 8 | 58 | 189 | none. One report was of PyTorch's doing, below |
| 8d4fb71 | seeds 960031 to 960036, two of them on the rounds that aim at masters; `--upgrade-from` 9c50b6a, 960038 | 92 | 464 | 6,537 | D28 in 2 |
| 8d4fb71 | `--launches`, seed 960037 | 3 | 22 | 60 | none |
| 0fd1b92 | seeds 960041 to 960046: each transport, with and without etcd, 5 and 17 members, large samples, with no round left out | 23 | 124 | 1,410 | none |
| be4ef53 | seeds 961001 to 961012: each transport, with and without etcd, 5 and 17 members, with no round left out | 73 | 387 | 4,687 | D30 in 1, below |
| be4ef53 | large samples, seed 961015; `--upgrade-from` 9c50b6a, 961013 and 961014 | 18 | 106 | 1,346 | D11 in 1, while 9c50b6a still ran |
| be4ef53 | `--launches`, seeds 961016 to 961019. One began under 9c50b6a | 11 | 90 | 276 | D74 and D76 in 1, below |
| 4123acc | seeds 962001 to 962009 and 962013 to 962015: each transport, with and without etcd, 5 and 17 members, with no round left out | 52 | 326 | 4,425 | D28 in 1 |
| 4123acc | large samples, seed 962017; `--upgrade-from` 9c50b6a, 962010 and 962016 | 10 | 54 | 636 | D28 in 1 |
| 4123acc | the rounds that change members or aim at masters: seeds 962018 and 962019 | 10 | 24 | 727 | none |
| 4123acc | `--launches`, seeds 962011 and 962012. One began under 9c50b6a | 4 | 35 | 157 | none |
| 5f0f3ec | mostly the rounds that change members: seeds 962021 to 962029, of which the last began under 9c50b6a. No round left out, 962030 | 61 | 296 | 5,515 | D28 in 1 |
| 5f0f3ec | `--launches`, on the rounds that lose nodes, machines or launches: seed 962031 | 1 | 8 | 27 | none |
| 05f6506 | seeds 970001 to 970012: each transport, with and without etcd, 5 and 17 members, with no round left out | 102 | 649 | 7,287 | D28 in 1 |
| 05f6506 | the rounds that change members or aim at masters: seeds 970013 and 970014 | 22 | 73 | 1,173 | none |
| 05f6506 | large samples, seed 970015; `--upgrade-from` 9c50b6a, 970016 | 14 | 102 | 1,059 | none |
| 05f6506 | `--launches`, seed 970017 | 3 | 25 | 62 | none |
| c956467 | seeds 980001 to 980012: each transport, with and without etcd, 5 and 17 members, with no round left out | 48 | 272 | 3,560 | none |
| c956467 | the rounds that change members or aim at masters: seeds 980015 and 980016 | 11 | 33 | 945 | none |
| c956467 | `--launches`, seeds 980013 and 980014 | 4 | 24 | 80 | none |
| fffaf33 | seeds 990001 to 990012: each transport, with and without etcd, 5 and 17 members, with no round left out | 37 | 213 | 2,650 | none |
| fffaf33 | `--launches`, seeds 990013 and 990014 | 4 | 30 | 82 | none |
| 4d872bf | `--launches`, with Accelerate and the Trainer, which those had not drawn: seeds 990015 and 990016 | 2 | 10 | 32 | none |
| ac9e63f8 | seeds 1410001 to 1410004: peers, multicast, and relay and multicast with etcd | 10 | 70 | 836 | D28 in 1 |
| ac9e63f8 | `--upgrade-from` 0.2.0, seeds 1410005, 1410006 and 1410011: each transport, peers with etcd | 10 | 78 | 879 | D23 in 1, below |
| ac9e63f8 | `--launches`, seeds 1410007, 1410008 (etcd, from 0.2.0) and 1410012 | 3 | 20 | 69 | D74 in 1, below |
| ac9e63f8 | the rounds on names, `init`, stalls and pinning, and `liar`: seeds 1410009, 1410010 and 1410013 | 12 | 40 | 459 | none |
| 13664690 | relay, seed 1410014; `--launches` with etcd, 1410015 | 4 | 30 | 275 | none |
| 3d60d1e8 | with etcd: `rollback`, seeds 1410016 and 1410017; rounds that aim at masters, 1410018 | 10 | 21 | 322 | none |
| 739e3cb6 | the rounds on names and `init`, seed 1410019 | 2 | 2 | 26 | none |
| 253c6650 | seeds 1440001 to 1440003: relay, multicast with etcd, and peers from 0.2.0; `--launches`, 1440004 | 11 | 75 | 798 | none |
| 253c6650 | `--readers`, of every kind and on each transport: seeds 1440014 to 1440016, 1440021 to 1440025, and 1440027 | 28 | 140 | 1,959 | G11 and D30 in 2, D35 and D30 in 1, below |
| 509ad8bb | peers, seed 1440031; large samples, 1440034; from 0.2.0, multicast, 1440038, and `--launches`, 1440039 | 8 | 50 | 531 | none |
| 509ad8bb | `--readers`, without `no_corpus`: seeds 1440032, 1440033 (17 members), and 1440035 to 1440037 | 12 | 71 | 863 | G11 and D30 in 1, G9 in 1, below |
| 64fba47f | `--readers`, on the rounds that change the corpus: seeds 1440042 and 1440043 | 6 | 52 | 676 | none |
| 64fba47f | trials of `corpus_then_restart`: seeds 1440044 and 1440045 | 2 | 5 | 52 | D30 in 2, below |
| 291882ee | each transport, with no round left out: seeds 1440053, 1440056 and 1440059 | 5 | 23 | 402 | none |
| 291882ee | the same with `--readers`: 1440052, 1440055 and 1440058; on `corpus_then_die`, 1440051, 1440054 and 1440057 | 7 | 45 | 579 | none |
| 3b513ea8 | seeds 1500001 to 1500009, mostly with `--readers`; `--launches` with readers or a `Stream`, 1500101 to 1500103, 1501001 and 1501002 | 24 | 155 | 1,683 | G18 in 1, G15 in 1, [below](#launches-with-readers-and-streams). One report was of PyTorch's doing |
| a5c850fa | seeds 1500010 to 1500013; `--launches`, 1501003 and 1501004 | 12 | 65 | 788 | G15 in 1. Two reports were of a limit that the guide lacked |
| 6a95638d | seeds 1500014 to 1500017; `--launches`, 1501005 to 1501008. Three began under 0.1.0 or 0.2.0 | 15 | 71 | 755 | G18 in 2 |
| c333c815 | seeds 1500018 to 1500022, one from 0.2.0; `--launches`, 1501009 to 1501011 | 13 | 90 | 880 | none |
| b6066f3d | seeds 1500023 (from 0.1.0) and 1500024; `bad_files_dropped`, 1500301; `--launches`, 1501012 | 8 | 29 | 422 | G20 in 1 |
| 9f00a72d | seeds 1500025 to 1500027; `--launches`, 1501013 to 1501015, one from 0.2.0 | 10 | 56 | 649 | none |
| cd7c3db3 | seeds 1500028 and 1500029 (from 0.2.0); `--launches`, 1501016 | 5 | 22 | 259 | G15 in 1 |
| up to 146a2a7c | seeds 1600001 to 1600015 and 1600903, seven with `--launches`, mostly on new rounds | 35 | 240 | 2,292 | G18 in 1, P7 in 1, [below](#missed-drops-removed-minorities-and-streams-with-no-memory) |
| ba93d281, 93255639 | seeds 1600016 to 1600030 | 42 | 251 | 3,004 | D31 in 4. Three were void |
| 429ac0c8, 700652d0 | seeds 1600031 to 1600035 | 9 | 54 | 624 | none |
| be0b9f44 | seeds 1610001 to 1610021: each transport, with and without etcd and readers, three from 0.2.0 | 42 | 222 | 2,857 | D15 in 9, while the machine stalled |
| 4d13cdb5 | seeds 1620001 to 1620015: likewise, and three with `--launches` | 18 | 90 | 1,168 | none |
| ba91f2cc, cefb7012 | seeds 1700001, 1700003 and 1700004 | 8 | 51 | 622 | none |
| 49ef6402 | eleven of seeds 1710001 to 1710019: each transport with no etcd, with and without readers, two from 0.2.0, three with `--launches`, one of those from 0.3.0 | 23 | 102 | 994 | D30 in 6, D27 in 1 and D74 in 1, [while the machine thrashed](#the-runs-on-49ef6402) |
| e8a5710b, the same program | seeds 1720001 to 1720016: each transport, with and without etcd, six with readers, three from 0.2.0, two with `--launches` | 31 | 191 | 2,286 | none |
| bab21fd8 | seeds 1500030 to 1500035, one from 0.1.0; `--launches`, 1501017 to 1501019 | 17 | 81 | 875 | G20 in 1 |
| 18277fe2 | seeds 1500036 to 1500040, one from each earlier version; `--launches`, 1501020 to 1501023 | 15 | 87 | 924 | G18 in 1 |
| 56883aa7 | `bad_files_dropped` and `corpus_then_restart` on each transport, seeds 1500041 to 1500043; `--launches`, 1501024 | 7 | 43 | 589 | none |

Under `--launches`, the releases are the epochs that were trained to their end. a86d4cf was built with the one line of ebc507f, without which it does not compile. Most runs shared a machine that was overloaded several times.

**The split at 5bdb37a** (seed 840808, 17 members, no etcd) took one cut, and a `members remove` without `--force` 2.1 s later. The master took the standby for reachable, it seems on an answer from just before
the cut. A fresh answer would not have been safe either, since it does not keep the standby from leading later. [It is fixed](bugs/masters/removing-a-majority.md).

**The exit at c96f0d6** (seed 850912) was that of a wiped master, which restarted while its disk was too full for a folder. [It is fixed](bugs/masters/no-room-for-a-masters-folder.md).

**D28** is the [known issue](../README.md#known-issues) of a lost worker with no etcd. It is still open at 43036d6 (seed 930001) and 54112db (seed 940005): the four that restarted could not vouch for the time before, so the master had no quorum to evict with. The advice of `status` worked.
So was the larger default budget of a heavy tail (D40), since [undone](bugs/forecasts/heavy-tails-over-half.md), which the check's sizes seldom have. The check excused that from 42c6b40 until 8f2cb43, and so in the runs at c96f0d6.

**The launch at 4f03f2e** (seed 910357) was elastic, and lost one machine of four after they had met and before the launch had taken effect. The others gave up, where they should have gone on. d5b0202 fixes that.

**The refusal at b51a1d2** (seed 910611) was of three machines that remembered three launches. Two of those had the same members, and it was taken for a tie all the same.

**The two waits at 8b8236a** (seed 910916) were of launches with no etcd that asked for `--replace`, as [the guide](../docs/run.md#after-losing-a-machine) now says. One had to: the earlier master was frozen, and most
of its members were elsewhere. The check now gives the flag there. The other need not have: the silent machine had come to the new launch before it was lost, and so had left the earlier one.

**The check's own mistakes** in the trials at 4f03f2e were of three kinds. Three times it took another exit code of the job for the one that it waited for. Twice its 30 s for joining torchrun's rendezvous ran out,
because Lightning puts SIGTERM off and torchrun takes 30 s to kill it. Twice it expected torchrun to end after losing its store, which that does not do with no `run` around it either.

**The wait at 4837325** (seed 920064) was of a launch that had three of the four machines of the one before. The fourth woke with one of its masters, which could never go on. The new launch waited for it all the same,
and gave up at `--launch-timeout`. It asks whether half of the members have come only if the earlier masters are silent. This is still open, as a [known issue](../README.md#known-issues).
43036d6 and 0b4fb7c had a fix, which [0b8cd0b undid](bugs/launches/a-leftover-held-a-launch-up.md), because it could give one epoch two memberships. At 54112db the same case, by hand, gave up again,
once with the freeze and once without. It went through when the machine stayed frozen.

**The other reports at 4837325.** In `replaced`, a cut healed while both processes ran, and the new one rightly exited over its name. And old processes that had etcd on their side took the lead, after the other
had stepped down; the serials show one history. Under `--launches`, a torchrun that had long lost its store ignored SIGTERM, as it does with no `run` around it. And when all were killed,
PyTorch's error for its lost store came up through the dataset's checks, which use that store. The check still reports the last as **known_errors**.

**By hand at 4837325,** for what the check leaves out. D45 held over 10,940 epochs, with a worker or the sender killed every second, and so did D113. D121 did not: two jobs became one launch if they differed in torchrun's port and
had one `--port`, or were different Slurm jobs that both set `MASTER_ADDR`. [That is fixed](bugs/launches/jobs-met-at-one-port.md). At 43036d6 both pairs were refused three times of three, the machines of one job still met,
and D113 held again. D45 was not tried again. At 54112db neither pair mixed, in one try each.

**The report at 54112db** (seed 940004, `remove_half`) was of **release_is_kept**: trainers had had epoch 86, and the leader was said to be at 85. That status was 0.22 s old, and the release had come in between.
The same leader, in the same term, said 86 next, and never went back. The check compared its last status with what trainers had got since. Now it holds a status
to what they had got when it was asked for. Two doctored records differ only in that time, and the old checker called both a breach.

**A report at 5f73be9** (seed 960001, `replaced`) was of **keeps_timeout**, for the 13 s in which the check itself had paused that trainer. The signal that woke it had gone to another thread, and was noted
after the call had been judged. Trainers now leave the signal pending and look for it. `test_a_trainer_knows_of_a_pause_as_soon_as_it_wakes` failed in two of three runs with a handler.

**The reports at 5f73be9.** D28 was the known issue, there (seeds 960015 and 960017) and at 8d4fb71 (960031 and 960035). **keeps_timeout** (960001) blamed a trainer that the check itself had frozen.
Under **launch_ends** (960019), the frozen machine had torchrun's store, and two torchruns ignored SIGTERM while they called it. Five of six did the same with no `run` around them.
Seeds 960021 to 960026 were stopped after a few minutes, with no report, to turn to 8d4fb71. They are not counted.

**The refusal at be4ef53** (seed 961001) was the product's. A leader was cut off, paused and woken, and for a second still said that it led. `members` had both addresses, took the first such answer, and exited with 1.
By hand, `status` then gave the old epoch and `slice` the keys of earlier members, in four tries of four, and in two of two under 9c50b6a. Eight seconds later they were right.

**The wait at be4ef53** (seed 961016) was of an elastic launch with no etcd. The one before had been killed, and its head's machine was lost as this one began, so only one of its three members was left to come.
The launch asked for `--replace`, as [the guide](../docs/run.md#after-losing-a-machine) says, and gave up. The check gives that flag only in `earlier_launch_wakes`, and so still reports this.

**The reports at 4123acc and 5f0f3ec** (seeds 962009, 962016 and 962023) were all the product's, and the known issue of D28: with no etcd, one worker stayed down and all the others restarted.
The advice of `status` worked each time.

**The report at 05f6506** (seed 970012) was that known issue again, and the advice worked.

**By hand at 05f6506,** for what the check leaves out: a node with no manifest that meets a corpus which is amiss. D35 and D158 were broken in five ways, each three times of three. The node exited with 2, so nothing would start it again.
A sender that waited for a changed file did so once it was restarted, as did a second one with the same cache, and one that read its own copy at another path.
A master with no record did so over a late mount while its workers called it, as did a standby under etcd whose corpus was at another path than the leader's.

**By hand at c956467,** with most workers removed and no release since. Of 291 jobs whose nodes then restarted, lost their disks or stayed off at random, none answered wrongly, and 41 waited for an operator.
Played again under 05f6506, 28 of those went on. In 23 of the 28 all of the few had been wiped, which is [the recorded cost](bugs/masters/removing-a-majority.md#the-few-forgot-that-the-rest-were-added-back).
One more wait was new, seven times of seven: the leader and one removed worker are wiped together, while the other removed one is off. `keep --force`, as `status` gave it, worked.
With all voters there, and the leader and those that saved an `add` wiped, c956467 waited three times of three. 05f6506 and a51e9cd released the epoch again each time.

**The rules on the weights can fire.** In scratch copies, a state that was one sample ahead broke **trained_once**, a resumed Trainer that took one step too few **all_epochs**, and a sample cut short **right_bytes**.
A job of 37 samples has about one step an epoch, and so missed the first.

**The split at ac9e63f8** (seed 1410006, `rollback`) came with the ballot. Etcd and three of five workers went back to old disks behind a cut. The late quorum took etcd's word, evicted the other two,
and released two epochs again. 0.2.0 waited there for the silent masters. **D28** (seed 1410004) is the lost worker with no etcd, which the fault model now states. The advice worked.

**The hang at ac9e63f8** (seed 1410007, `cut_off`) was of an elastic launch that lost rank 0's machine, and so the process group's store. `state_dict` compares counts through that store, whose calls have no timeout.
Fifteen more cuts did not repeat it. Freezing the store's process before a save did, at the first try, where 0.2.0 raised at the group's timeout.

**By hand at ac9e63f8,** three dozen scripted cases on names, adoption and requeues found four faults:

| case | what happened |
|---|---|
| `init` reached two masters, and one was away while the other founded the job. It came back to wiped workers, with the first down | it founded the job again, and an epoch had two memberships |
| after `--new-job`, a launch had more machines of the deleted job than of the new one | it resumed the deleted job, and deleted the new one's folder |
| a wiped master of a named job first heard the workers of an unnamed one | it turned its own workers away, and advised `init` |
| new names on new machines, with an unnamed job of the same settings in etcd | each took that job's members |

13664690 fixed the second and the fourth. It fixed the first for a master that had restarted, but not for one that was paused.
739e3cb6 fixed that and the third, and 279960a1 the split. The cost: if a listed master is silent when the last worker comes, an earlier `init` must be repeated.

**The first runs with readers** found four faults.

| seeds | what happened | since |
|---|---|---|
| 1440021, 1440027, 1440032 | After `corpus drop` and a power cut, workers served the last release for half a second before the new master overruled it. Early trainers read dropped samples and went on, and late ones waited for ever. A script that asked on one worker only showed the wait but not the race, and so passed for the design | fixed by a6e0fda4. The rule on resumes was written afterwards, and fires on all three records |
| 1440023 | A master of a mixture, restarted with `--readers` but no `--source` or `--repeat`, exited with 2 | fixed by 957640a2 |
| 1440036 | With 10 readers and 4 rounds, a stretch of steps was 8.1 samples off a source's share, where the guide said about two | not fixed. 416e9fdc narrowed the promise, and the rule follows it |
| 1440044, 1440045 | After a drop, every worker restarted under trainers that went on, and then one machine's trainers restarted. They waited for the epoch to be redone, and the others for the next | open at 291882ee, as a [known issue](../README.md#known-issues) |

Seed 1440041 tried `no_corpus` with a mixture after that fix, nine times. Its one report was the check's own mistake: **by_weight** allowed for a source's holes, but not for rounding its weight to whole steps.

**`stays_down`** no longer reports D28 where there is no etcd and all the other workers have restarted (cda08f88). That is less strict than before. It is just the wait that the fault model states,
the command of `status` must still work, and every other case must still go on alone.

## Launches with readers and streams

The weights' rule knew only one corpus, read once an epoch by ranks in step. So no check ran `Stream`, `batch_sampler` or a second job under faults, nor any job with readers under `reshuffle run`.

| to judge | option | outcome |
|---|---|---|
| global batches | have each trainer record its slice's steps | not built: the loader would be held to its own table |
| | hold each step to a run of `reshuffle slice` for one worker, from a new job with the same flags | chosen. `--from-step` gives the exact bounds, at a call for each step, so only in four epochs with a resume |
| a stream | tag each token with `stream.epoch` | not built: what lay in a buffer is drawn again under a later epoch's number |
| | bound each token's count by the leading rank's epoch, and by the slowest one's a buffer ago | chosen. A lost token shows whenever its sample comes later than a buffer into an epoch. Under `"skip"` a loss can hide among the samples that were skipped |

**The rules can fire.** In a scratch copy, a state that forgot one sample of its buffer broke **streamed_once** and **same_batches** in the first job (seed 1500201). So did a sampler that left one index out, for the latter (1500202).

| found by | what happened | since |
|---|---|---|
| seeds 1500101, 1501007 | With `--manifest`, every launch was refused once a dropped sample's file had been deleted, as the guide allows | fixed by fecea51a |
| hand | An addition while the job had gone back changed epochs that had checkpoints. One resumed with no error, and trained 48 of 600 samples twice | refused since 9eefa2a7 |
| hand | A job that waited for missing files still waited once they were dropped | fixed by e6437e22 |
| hand | A source named like a top folder of `--corpus` gave 50 keys two samples each | refused since e6437e22 |
| seeds 1500301, 1500033 | The same wait in an early start: a fetch of the dropped sample stayed in front of good ones, also after all trainers had restarted | fixed by 2f02fe97 to 56883aa7 |
| seed 1501021 | A launch that named the job, on a new head and after a dropped file was deleted, turned every worker away. The manifest was untouched, and the earlier head worked | fixed: renaming the job's folder had deleted the launch's copy of the manifest, so the master indexed afresh |
| seeds 1500102, 1501004, 1501016 | Between peers, a new seed cost 0.05 and 0.34 passes at a spare of 0.3, and another order 0.10 at a spare of 0. By hand at 0.3 it was 0.02, 0.17 and 0.25 after a fifth, three fifths and all of the last epoch, and 0 at a spare of 1 or 2 | a [known issue](../README.md#known-issues) |

**Not the product's.** In seed 1501003 a DataLoader with a `batch_size` saved between two steps, and was rightly refused on other machines. The check now makes such batches whole steps.
PyTorch's `DistNetworkError`, for its lost store, came up through `Stream` whenever rank 0 was killed first. **known_errors** now accepts that one error, and only after a fault of the same round that ends or cuts off ranks.

**by_weight** is back at two samples and the holes, with rounds too, and at one step over the epochs.

**By hand,** these held: changes kept beside a manifest, on new, stale and adopted machines and with one of their files lost or cut; drops of thousands of rows from Parquet, gzipped JSON lines and tar in one mixture, with and without rounds;
a `bucket` whose buffer held several epochs, across two changes of machines; and extreme weights, rounds and offsets.

## Missed drops, removed minorities, and streams with no memory

**The new rounds can fail.** On d60c7be2, which lacks their fixes, `remove_minority`, `cut_off_drop`, `bad_files_dropped` with no restart and `standby_missed_the_launch` each broke its promise in the first job (seeds 1600901 to 1600903).

| found by | what happened | since |
|---|---|---|
| seed 1600009, then by hand | A first `--job` on a new head did not see the unnamed job's drops. It was refused if their files were gone, and on machines that were all new it trained on them | fixed by 30b0c988 |
| seed 1600010 | A `Stream` under `"skip"` resumed with ranks in two epochs, and the slow one had no memory for its rest. It hung instead of raising | fixed by 707957a0 |
| seeds 1600018, 1600025, 1600029 | With readers and one master down, trainers that asked anew every 0.4 s never got their slice. Each question put off the ballot that would answer it | fixed by 4080240a. `one_master_down` aims at it |

**The check's own mistakes.** **partition** held a release to the corpus as of its first lease, but a worker that hands over late must leave out what was dropped meanwhile.
The void jobs called `slice` with no `--manifest` after `no_corpus`.

**Two rules were tightened.** `SampleDropped` had been accepted for any sample once something was dropped. And with readers, `alone` had checked nothing without a master.

**D15 on be0b9f44.** In nine jobs that ran side by side, calls with a timeout of 0.4 s took 5 to 7 s, all at the same time. The machine was short of memory, and the check's own watchers stood still for 9 to 17 s.

**The fault run.** On be0b9f44, at a load of 230 on 32 cores, `faults_in_an_early_start` failed in all four runs (seeds 16101 to 16104). Each wait that it reported took 3 to 34 ms, in the epoch after the streamed one, which is whole at its release.
The rule now judges only the streamed epoch. The first run's last part was void, since the program was rebuilt under it. On 4d13cdb5, seeds 16201 to 16203 passed all 13 parts, one on each transport.

## The recipes together, by the guides alone

Throwaway scripts ran jobs under `reshuffle run` on one to four machines and each transport, at 6229b7ae. Each job drew weighted sources in several formats, rounds, a spare, additions and drops.
Its nodes were killed, paused and wiped, and it was launched three or four times on changing machines, resuming in mid-epoch.

| trainers | held to | jobs | failed |
|---|---|---|---|
| `worker.epoch` with `from_step`, and then a second job | their bytes, `slice` step by step, the weights, no dropped bytes on any disk, the same second job from empty disks | 127 | 16 |
| the same at 5b11b7c5 | | 40 | 0 |
| `Stream` with `pack` or `bucket` | each token's count, the same batches after a resume, no dropped sample | 25 | 0 |
| `batch_sampler` on unequal ranks, with each tail | the same global batches on other machines, each sample's count | 18 | 0 |

None gave a wrong answer or hung. All 16 were one refusal: after new files were added to a source, a launch failed if its master or a sender ran on a machine with no manifest.
Making that again from the oldest files had skipped mixtures. It was mended by a8a399d6.

About 120 bad or odd weights, names, flags and keys each got a clear error, or were rightly accepted. On a mixture of three sources, with and without rounds, `plan` was within 3% of `bench` wherever a steady epoch sends samples.
On eight machines a second job's first epoch cost no more than an ordinary one under `grid`. Between peers a new seed cost 0.017 passes of a corpus of 11 MB, and 0.027 where 30 dropped samples of 2,300 had to come back.

Seed 1700002 was void: without `--launches`, `--upgrade-from` starts the earlier version with no `--job`, which 0.3.0 refuses.

## The runs on 49ef6402

**Eight breaches in one minute.** Twenty-two runs shared 32 cores with a benchmark of 1,000 workers. For 70 s the machine was short of memory, and the load then stood at 550.
Seven jobs missed their bound on progress in spans that overlap that time. One evicted a worker that no fault had touched, 15 s after its connection ended. None gave a wrong answer.
Eight more runs were void, since etcd obeyed a proxy variable that pointed at a closed port.

**The fault run.**

| seed | job | of 13 parts |
|---|---|---|
| 17101 | relay, with a standby | **Two failed.** One of five members was killed while two others swapped disks. It was not evicted, and `status` asked for its removal. The same happens on 6229b7ae, 3 times of 3 |
| 17102 | multicast, with readers | **One failed,** in that same minute: `new_master_of_many_senders` took 1.30 passes, while every node lost its master again and again |
| 17103 | peers | all passed |
| 17201 to 17203 | one on each transport | all passed |

Seed 17101 met the quorum as it was designed: with etcd an eviction needs most of the folders. The promise did not say so, and the run allowed no operator there.
9fcd6d21 narrowed the promise, and lets the run obey `status` in just that case. Both parts then passed.

## Two machines lost, and no epoch in 90 s

A tester's own checker once reported that a launch of five did not outlive the loss of two masters' machines, and kept no record. The checker was at fault.

Its stand-in for torchrun restarts the trainers with the members that are left. But its rounds "jump" and "go back" then restarted them with no members named. If that came within the 3 s that [their word](the-trainers-word.md) takes, nothing asked for the eviction, and the job rightly waited for `--evict-after`, which was 600 s.

With a jump forced at that moment, on the same seed, the breach came in the fourth round: the new master led, and waited for the two lost workers, while all trainers asked with no members. In the first, a left-over request made the checker restart its trainers once more.
With the members named, 8 such forced rounds and 17 drawn ones passed.
