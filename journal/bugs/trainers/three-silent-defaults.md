# Three silent defaults

**Found by** testers of earlier releases, and listed as limits.

**How it showed.** A sum of lengths repeated a batch on a resume. A replica's ranks drew different numbers behind a prefetcher. A sample that a collator had dropped weighed in the loss.

**Cause.** Each had two readings, and we picked one.

**Fix.** [They raise](../../where-two-readings-differ.md).

**Tests.** That page names them.
