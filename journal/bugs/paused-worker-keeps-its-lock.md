# A paused worker kept its connection and lock

**Found by** a model that read the journal and the code.

**How it showed.** PostgreSQL held a paused reader's transaction without limit.

**Cause.** A timeout of 10 s had been taken back, because it also ended slow reads.

**Fix.** The server drops a silent reader after a minute, and a whole result counts even if its COMMIT fails. [The options](../database-guards.md#silence) are in the journal.

**Cost.** The leader gives the connection to another worker after 10 s, so the two can overlap.

**Test.** `DatabaseContract#theServerDropsAReaderThatIsPaused`, `SilenceTest#aReaderThatIsStillTakingAWholeResultKeepsIt`
