# The manual's offline script rejected a certificate of `unique: false`

**Found by** a tester (a model), by reading. No release had it.

**Cause.** The script in the manual lists the versions of a certificate that it knows, and nobody had added the fourth.

**Fix.** It takes `v4`.

**Test.** `RepeatingKeysTest.theManualsScriptAcceptsTheEvidence`.
