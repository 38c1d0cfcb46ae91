"""A fault run on real processes, and a checker of its record. See docs/promises-in-detail.md."""
