# The validation split hid a data module's other validation data

Found by a tester of the clients. Case: `lightning_subclass_val_dataloader_is_hidden`.

**How it showed.** A subclass of `DataModule` had its own `val_dataloader`, and was given the split's loader too. Its own data was never validated on, with no sign.

**Cause.** The split's hook is an attribute of the instance, which hides a method.

**Fix.** That hook returns the split's loader, and after it those of the subclass.
A subclass may also get the split from `super()`, which at first raised (`lightning_val_dataloader_calls_super`, found by a tester of this fix).

**Cost.** Such a program now has several loaders, so Lightning wants a `dataloader_idx` in `validation_step`, and adds it to the names of logged values.

**Test.** `test_lightning_validates_on_the_split_and_on_a_subclasss_data` in `test_validation.py`.
