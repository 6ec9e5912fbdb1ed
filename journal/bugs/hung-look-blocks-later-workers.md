# One hung look keeps later workers from the job

**Found by** the tester of the record (a model).

**How it showed.** The only worker's store never answered, and a sound worker joined. Nothing had happened after 135 s; 0.5.0 ends in 11 s.

**Cause.** `ViewCheck` begins its patience once some worker has answered, and asks no newcomer meanwhile.

**Fix.** Open. Ask newcomers during a look.

**Cost.** None.

**Test.** None yet.
