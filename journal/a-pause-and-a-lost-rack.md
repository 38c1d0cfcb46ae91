# A pause and a lost rack, on separate machines

## The question

On 128 separate machines, 0.5.0 stayed a third slower after one pause of 16 s, and its senders sent ten times as much. That small packets caused this was only inferred.
One computer cannot judge the timers of so many machines, since they share its cores.

- With the fixes, do the epochs after a pause take the time and the bytes of those before it?
- When a quarter of the machines falls silent, with senders and a standby master among them, do the others wait at most 15 s?

The smallest size that answers it is the one that showed it: 128 machines of two cores, twice the number of automatic senders.
