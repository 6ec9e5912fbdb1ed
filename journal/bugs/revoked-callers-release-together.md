# Two revoked callers could still release together

**Found by** a tester (a model), by reading the code.

**How it showed.** A release that `ana` and `bob` had both asked for was recorded after both had been revoked. It was shown on the ledger alone, and not on a cluster.

**Cause.** The ledger looked for the joined text `ana, bob` among the revoked names.

**Fix.** It refuses the release if each of the names is revoked.

**Cost.** None.

**Test.** `FencedEntriesTest#norDoSeveralThatAskedTogetherUnlessOneIsLeft`.
