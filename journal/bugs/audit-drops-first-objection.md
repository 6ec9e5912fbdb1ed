# An audit forgot that the job asks about another export

**Found by** `SimulationTest`, at seed 1955 of 4,000. Other fixes had changed the order of its events. The code at fault is that of 0.9.0.

**How it showed.** A shard was released, and the job's count of its rows was edited. An audit read the released files that were left, just as one was deleted. Its verdict was VERIFIED with the code `file-changed`, and no longer said that it was not about the export that the job names. Either code stops the gate, so nothing could be deleted on it.

**Cause.** `CompareStage` replaced the stand-in's objection with whatever the reading of the released files had found.

**Fix.** A file that has gone since the listing no longer displaces that objection. The checker is unchanged.

**A wrong turn.** I first joined the two reasons. The same seed then failed another rule, since the next audit changed the objection of a verdict that only an audit had given.

**What remains.** A real contradiction still takes the first objection's place. Without a first objection, a released file that is deleted between the listing and its read is reported as a contradiction ("delete no more of them"), although it only was not read.

**Test.** `SimulationTest.thePromisesHoldUnderEverySeed`, which failed before.
