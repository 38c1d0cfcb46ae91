# A first hour with it

An engineer who had seen none of the project followed the README in an empty environment, and then the guides, with scripts and data of their own.
PyTorch was already on the machine, a busy 32-core VM, and builds had six jobs.

## What worked as written

| step | took |
|---|---|
| `cargo run --release -- demo`, with its build | 3 min 53 s |
| `pip install ".[torch]" scikit-learn`, at the same time | 4 min 6 s |
| the quickstart's training, to an accuracy of 0.977 | 13 s |
| `make wheel`, whose wheel then trained with no Rust on the `PATH` | 5 min |
| Parquet and Arrow from `datasets`, JSONL.zst, images with a validation split, MDS, tokens | 5 s each |
| Lightning, the Trainer and Accelerate, each with a resume | 10 to 30 s a run |
| three machines stopped in mid-epoch and resumed on two, with each sample once | 9 s a launch |

A wrong path, a truncated file, a misspelt column, missing credentials and Ctrl-C each ended at once with a line that said what to do.
A port in use and a second experiment in the same folder needed nothing.

## What tripped

| the user | got | now |
|---|---|---|
| used `accelerate launch --num_machines 2` | a job of one worker on each machine | `run` reads those flags |
| hid torchrun in a shell script | the same, and then a silent wait for ever | making the dataset raises, and names the flags |
| put `--dir` inside an image folder | our lock file as a sample | refused |
| gave `train.bin` with no `--format` | a corpus of one sample | refused; and `run` says how many samples any corpus has |
| pointed at a Hugging Face repository | training on its validation split, with no word | a warning at indexing |
| had a `.DS_Store` among the images | an error, but only when its turn came in the epoch | a warning at indexing too |
| wrote `ImageFolder("data/train")`, as for torchvision | a minute's wait for a socket, then "start `reshuffle worker`" | an error at once, with the `run` line |
| ran the script without `run` | advice about sockets | the same |
| tried Ray on one machine | a demand for credentials, after 30 s | it stays on loopback |
| pasted the Trainer's example | an error on a first run, for lack of a checkpoint | the guide starts afresh |
| pasted the `status` line that `run` prints | a demand for credentials | the line has them |
| left out `--`, gave a glob as the corpus, or resumed under another seed | errors with no remedy, or the wrong one | each names it |

**Telling two jobs apart.** Ranks count as local to each other if their workers have one name, and every lone machine's is `w0`. Host names and
socket paths differ between containers that share a worker, and two launches that begin in one millisecond have the same number. So each `run`
gives its command a random value, and ranks compare that. Trainers with no process group still cannot tell.

**Two are only warnings,** given when a corpus is indexed and not at later launches. Leaving hidden files or a `test` split out by default would
change the slices of jobs that exist, and would make the samples rest on a guess.

**Left as it is.** `run` stages rows in the user's cache and not under `--dir`, since that is where `reshuffle index` leaves them for it. Its guide now says so.
`plan` defaults to `relay` as `up` does, while `run` defaults to `peers`; its legend now says so.
