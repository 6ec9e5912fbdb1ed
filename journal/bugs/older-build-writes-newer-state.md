# An older release wrote to a newer state, and its release was lost

**Found by** the tester of the operator's tools (a model).

**How it showed.** 0.4.0 released a shard in a state of 0.5.0, which then replayed that entry to nothing.

**Cause.** 0.5.0 changed what an entry does, and kept the format's number.

**Fix.** The format is 4, which all earlier releases refuse, and each entry is replayed under its own format's rules. A state that 0.4.0 and 0.5.0
have already shared cannot be mended, since their entries look alike.

**Cost.** There is no way back from this release.

**Test.** `LedgerTest.aLaterFormatIsRefused` and `StoredFormatsTest`.
