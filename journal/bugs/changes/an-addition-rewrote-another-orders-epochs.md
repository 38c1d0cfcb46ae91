# An addition rewrote the epochs of another order

**Found by** a tester of views, mixes and takedowns, in 0.5.0. A tester of the operator's tools found it under etcd too.

**How it showed.** A launch with another `--order-seed` added a source from epoch 1 on. The first order had trained to epoch 3, and repeated samples when it resumed.

**Cause.** All orders share their additions, but the record and the note `reached-ID` kept the highest epoch for each order alone.

**Fix.** The record keeps it through a change of order. Orders other than the plain one also raise one shared note, which costs them a second write for each epoch.

**Cost.** An addition in a short second job may begin only after its end. The command says so.

**Left.** The notes that 0.5.0 wrote for other orders than the plain one count only for those orders, since each lies under a hash of its order. `tests/bugs/changes/an_addition_misses_the_epochs_that_0_5_0_noted_for_another_order.py` shows that with the real 0.5.0.

**Tests.** `test_an_addition_changes_no_epoch_of_another_order` in `tests/test_same_job.py`.
