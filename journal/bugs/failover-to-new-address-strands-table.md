# A fail-over to another address stranded a half-deleted table

**Found by** the tester of replicas and poolers (a model).

**How it showed.** The primary died during a script, and the job was pointed at the promoted standby. The shard stayed REFUSED as `released-terms-differ`.

**Cause.** The URL is part of a table's path, and a released source stands in only at its own path.

**Fix.** It also stands in for the same table at another address, if that holds only released slices. The release reads the table anyway. A table that is absent there stays refused unless a release has read it there, since a mistyped address looks the same.

**Cost.** None.

**Test.** `StoppedScriptTest#theDeletionGoesOnAtAnotherAddress`
