# A check of an old certificate hid the loss of accepted rows

**Found by** the random operator, with seed 41139.

**How it showed.** A top-up was checked, and then the released certificate once more. Restored rows were accepted, and the audit passed their loss.

**Cause.** Further rows went only to the last obligation and the last release. The top-up's check kept its digest, and proved the others too.

**Fix.** They go to every obligation of the shard.

**Cost.** None.

**Test.** `ReturnedRowsTest.acceptedRowsAreOwedAlthoughAnOldCertificateWasCheckedLast`.
