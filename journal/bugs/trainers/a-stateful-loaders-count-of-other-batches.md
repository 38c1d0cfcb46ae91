# A StatefulDataLoader's count was of other batches

**Found by** a tester of the clients.

**How it showed.** From a global batch of 24 to 48, 240 of 960 samples were missed. The loader's own `load_state_dict` could skip a whole epoch.

**Cause.** torchdata passed over as many batches as it had counted, whatever their size or epoch.

**Fix.** `load_loader_state` turns the count into steps. The dataset's part of the state says when the count cannot hold, so the loader's own method raises.

**Test.** `test_stamps.py`.
