# A bundle of a ledger that 0.7.0 had mixed up passed lost rows

**Found by** a developer (a model), by reading.

**How it showed.** 0.7.0 gave a restored heir's id to a verdict that lacked some checked rows, and then made a bundle. A ledger that was restored from it passed the audit, and another job's gate let a copy of those rows go.

**Cause.** Only a ledger's history showed the restore, and a bundle has none. The history of a job without releases did not show it either, since that restore had wiped it.

**Fix.** Every such link is doubted in a bundle of 0.7.0, and in a restored ledger. [Evidence answers the doubt](../doubted-heirs.md).

**Cost.** A search of two manifests for each link, at each audit and each other table's gate, until the shard is accepted.

**Test.** `FormerStoriesTest.evenIfOnlyTheBundleIsLeft`, and the tests after it.
