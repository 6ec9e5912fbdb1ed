# Programs written for 0.8.0 could no longer move key indexes

**Found by** a review of the API's changes (a model). No release had it.

**How it showed.** `export-keys` and `import-keys` refused a request without `offset`. And `export-keys` answered a mistyped job's name as if its keys were lost.

**Cause.** The field for pieces was made a required one. A follower may not know a new job, so an unknown name gave the empty reply on every node.

**Fix.** Without `offset`, a run of up to 64 MB travels whole, as before. A follower passes an unknown name on, and the leader refuses it.

**Test.** `LargeBundleTest` and `FollowerTransferTest`.
