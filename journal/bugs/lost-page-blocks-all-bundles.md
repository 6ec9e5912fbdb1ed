# One lost page of a manifest stopped every later bundle

**Found by** the tester of the operator's tools (a model).

**How it showed.** `bundle` exited with 2 for good, so later releases had no backup.

**Cause.** It needed every node of every release.

**Fix.** It always saves the digests and the signed documents, copies the nodes that are left, and names the shards whose manifests are incomplete.

**Cost.** `inspect-evidence` rightly fails those manifests.

**Test.** `BackupTest.aLostManifestStopsNoBundle`.
