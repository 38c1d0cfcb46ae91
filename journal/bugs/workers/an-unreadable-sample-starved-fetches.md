# A sample that no sender could read starved the fetches behind it

After two fetches in a row that bring nothing, a worker asks for one sample at a time, with growing pauses, so that a deaf one does not fill the link. That sample was always the first of its list, or the first draft.
If no sender could read it, nothing else was asked for until its file came back: not a re-read that another trainer waited for, and not the validation part.

| option | why not |
|---|---|
| ask for the next sample after each failure, and start over after a success | with a few unreadable samples at the front, each good one costs a pause for every one of them |
| move a failed sample to the end of the list | after a short outage, the sample that a read waits for would come last of the whole slice |
| **a queue of retries, which takes turns with the list** | chosen |

The queue holds whole samples and drafts alike, and has one fetch under way while there is other work. While pauses are long, the list's turn goes to a sample that a read waits for, if there is one.
Otherwise that read would wait two pauses, 2.6 s, for each unreadable sample before it.

`receive/tests.rs` has the three cases. A test with a whole job and one missing file passed without the fix, since its first fetch brought all the other samples at once.
