# A release of 0.3.0 under another column order could not be audited

**Found by** the tester of the operator's tools (a model).

**How it showed.** Under 0.3.0, one shard was released, the job's columns were reordered, and another was released. `audit` refused the first with `released-terms-differ`.

**Cause.** 0.3.0 stored only a hash of the columns, and the migration tried only the present order.

**Fix.** Each run and each restore of format 4 tries other orders against that hash: all of them for up to 8 columns, and each single move or swap for up to 100. For any other order, one `verify` with it still serves.

**Wrong turns.** A snapshot no longer has the former job, so taking the order from replayed entries would let replicas differ. A search in the migration itself would change what entries of format 3 record. At first only runs searched, so `audit --bundle` still refused, as a later tester (a model) found.

**Still open.** A hash can only be tried against each order, and 20 columns have over 10^18. So no search finds every order.

**Cost.** If the order that is found changes how rows are hashed, the job's verdicts are voided once.

**Test.** `ReleasesOfOldReadersTest.aReleaseUnderAnotherColumnOrderIsAudited` and `andSoIsItsBundle`. `OpenFormerOrdersTest` is expected to fail.
