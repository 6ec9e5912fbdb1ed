# A release of 0.3.0 under another column order cannot be audited

**Found by** the tester of the operator's tools (a model).

**How it shows.** Under 0.3.0, one shard was released, the job's columns were reordered, and another was released. `audit` now refuses the first with `released-terms-differ`, though no file has changed.

**Cause.** 0.3.0 stored no terms with a release, and the migration finds them only if the present job has the same order.

**Open.** No fix has been tried.

**Test.** `ReleasesOfOldReadersTest.aReleaseUnderAnotherColumnOrderIsAudited`, which is marked as a known bug.
