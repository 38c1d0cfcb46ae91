# A split model resumed with other turns

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** Three machines of two ranks, a (2, 3) mesh, saved after 5 batches. On the same machines in reverse order, 4 of 192 samples were lost and 4 came twice. Four machines in another order were refused.

**Cause.** In the middle of a round of turns, some readers are a batch ahead. The state named each replica's workers, but not their local ranks, and both follow from the order of the machines.

**Fix.** The state's `layout` names each reader as worker/local rank. That alone is too little: a new replica may have only readers that are ahead, or none, and all replicas must take equally many steps.
So each new replica finishes the round of one of the earlier ones, whose readers send it their batches. That sends under one batch a reader [through the store](a-regrouped-resume-hung.md), once, and only after such a change.

**What is left.**

- A state of 0.3.0 does not say which local ranks were ahead, and is the same for either order. So no fix is possible, and a refusal would hit every resume in the same order too. It resumes as it did.
- Replicas that stood apart, by marks or a batch that raised, may be any number of batches apart. New replicas would have to send each other batches until the epoch ends, which was not tried. Such a resume hung in the test. It now raises, and says to restore the order.

**Tests.** `test_a_split_model_resumes_on_its_machines_in_another_order` and the five after it, in `test_replicas.py`.
