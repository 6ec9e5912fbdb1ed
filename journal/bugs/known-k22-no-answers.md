# No answers after a fail-over while the work store takes no writes

**Found by** the tester of the cluster under faults (a model).

**How it shows.** The work store refused writes, and the leader of three nodes was killed. `status` got no answer in 30 s.

**Cause.** With a node down, a new leader must write a high-water mark of its own term before it answers.

**Fix.** A leader tells its followers how far its log is settled. A successor whose log holds no later change shows it at once, since its predecessor could have. The model's variant `INHERIT` holds.

**Open.** If the leader goes during a write, or within some hundredths of a second after one, its successor still waits, and names the cause. [No safe cure exists](../marks-that-cannot-mislead.md#the-silences-that-stay).

**Cost.** One request to each follower whenever the log comes to rest, at most a hundred a second.

**Test.** `LeaderWithoutStoreTest`. For the open part, `SilenceCauseTest`, and `OpenSilencesTest.aMajorityAnswersAlthoughTheLastEntryMayBeUnsettled`, which is marked as a known bug.
