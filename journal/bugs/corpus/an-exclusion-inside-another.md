# An `--exclude` inside another was refused

Who found it was not recorded.

**How it showed.** `--exclude old --exclude '*.tmp'` failed with "matches nothing" if all such files lay in `old/`. In a bucket it worked.

**Cause.** A listing does not enter a folder that is excluded, so the second glob never met its files.

**Fix.** Before a glob is refused, a second listing looks for it everywhere. That passes over what cannot be read, and stops once each glob has matched.

**Cost.** A mistyped glob beside a right one is reported after two listings.

**Test.** `test_an_exclusion_may_match_only_inside_another` in tests/test_selection.py.
