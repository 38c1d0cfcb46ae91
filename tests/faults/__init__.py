"""A fault run on real processes, and a checker of its record. docs/promises.md says how to use them."""
