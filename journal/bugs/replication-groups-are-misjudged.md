# The release and the guard each misjudged a replication group

**Found by** the tester of replicas and poolers (a model).

**How it showed.** The release passed a stale secondary that had restarted and not rejoined. The guard refused even a group's primary.

**Cause.** `SHOW REPLICA STATUS` hides a group's channels, and the guard's table shows them all.

**Fix.** Both require that a member of a group is online, and its only primary. With several primaries, a lock would keep out only one member's writers.

**Cost.** The reader needs one more right in a group, and a group with several primaries must change its mode for the deletion.

**Test.** `GuardedDropTest#onlyTheOnePrimaryOfAGroupIsReleasedAndDropped`
