# The main job, with slow machines

## The question

[The last runs](at-the-full-rate.md) left `ring` 30% over its bytes' time on 30 machines, `grid` 89%, and `ring` among 240 relays at two to three times.
One machine shows the causes with capped ports, but at a sixtieth of the rate, with one disk and no real network. Only separate machines can answer this:

**With the four changes that those runs asked for, does the period come within 10% of the bytes' time under `ring`, 14% under `grid`, and 30% among 240 relays?
And how much of the excess is fixed, so that the reference job's longer epoch would hide it?**

The jobs are those of the last runs, on as many machines, each with two lengths of slice.
