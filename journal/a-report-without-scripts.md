# A report without scripts

The report must be one file that still opens years later, from a mail or behind a firewall. A charting library would add
hovering and zoom, but either from the network or as a copy in every page. `plan` already draws SVG with plotters, so the
report does too, and exact figures are in a table below the plots. With 2,000 epochs the page is 343 KB.

Events carry workers' own words, so the page is built with `maud`, which escapes by default, and `status` blanks control
characters.

Looked at in Chromium for a job of 24 workers at 1% loss with a wiped worker, a paused one, a killed master and a removal,
and for a job of 2,100 epochs:

- Counting all events would make a worker's return look like a second fault. Events now have a kind.
- Shading a fault's epoch in all four plots is what makes the page useful: a wipe shows as three epochs of falling repair.
- With 2,000 epochs a fault's bar was a faint hairline, so bars have a least width.
- A worker paused for 4.5 s gave that epoch a period of 4.55 s and a wait of 0.02 s. The master times the wait from the last
  request that *reaches* it, and the paused worker held its trainer's back. The period is therefore drawn in the same plot.

## Like events

Under load one report listed 85 faults, nearly all of them workers that had been silent for a moment. The few that mattered were lost among them.

| option | why not |
|---|---|
| record only long silences | the log and the metrics would lose them, and many short ones are how an overloaded machine shows |
| merge neighbouring events | silences and returns alternate, so few neighbours are alike |
| group within each epoch | a job that is overloaded throughout still has two rows an epoch |
| give each event a type and a node in the record | the right shape if anything else needed it, but records already written have only the text |

Chosen: events share a row, over the whole record, if they differ only in their node and their numbers. The row opens with no script, so nothing is hidden, and
the plots still count each epoch's faults. Changes of membership are grouped only if their texts are the same. The record still keeps just 200 events, so a flood of one kind can push others out.
