# Running on

The next stream begins while slow workers still take in the last. Figures follow.
