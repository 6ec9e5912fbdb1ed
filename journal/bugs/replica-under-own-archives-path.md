# The gate missed replication into an archive that had its own archive's path

**Found by** a reviewer (a model), by reading.

**How it showed.** Two jobs had equal archive paths under two profiles. The second one's source was replicated into the first one's archive, in a store that shows no rules, and its gate passed.

**Cause.** The gate skipped every home with its own archive's path, and kept one profile for each path.

**Fix.** It skips a home only if that lies in the same store, and asks once for each pair of profiles. The search for a home that a gateway serves from the source goes by the place too.

**Options that lost.** To refuse equal archive paths in two stores would stop a job that has moved between them.

**Cost.** One more task for each further pair of profiles.

**Test.** `KeysAndReplicasTest.soIsAGateWhoseOwnArchiveHasTheReplicasPathInAnotherStore`.
