# A takedown beside an addition's manifest bound no job

A tester gave `MANIFEST.added-ID` to `takedown`. That is a manifest too, so the command exited with 0, but no job looks beside it. It is now refused, and names the manifest to give.

Test: `test_the_manifest_of_an_addition_is_refused`.
