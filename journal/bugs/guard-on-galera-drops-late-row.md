# On Galera, the guard dropped a row that another member had confirmed

**Found by** the tester of replicas and poolers (a model).

**How it showed.** A row was inserted on one member while the guard read the table on another. The DROP took it on both.

**Cause.** `LOCK TABLES` holds only on its own member.

**Fix.** Where `wsrep_on` is set, the guard requires three triggers that reject every write, and looks for them before it reads. Galera orders their creation against all members' writes.
A second read just before the DROP would only narrow the gap. Renaming the table first would close it, but a guard that was run on the wrong server, or interrupted, would leave a live table under another name.

**Cost.** Three more statements on Galera.

**Test.** `GuardedDropTest#aMemberOfGaleraDropsOnlyATableThatNoMemberCanWrite`, on one member without a provider.
