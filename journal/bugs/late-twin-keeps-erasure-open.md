# `verify` and `audit` each waited for the other to end an erasure

**Found by** a tester (a model).

**How it showed.** Under `unique: false`, a late twin waited while another row was erased, and the rewritten file got a new name. The audit could not pick the owed rows, so the erasure stayed open, and `verify` refused late rows until it had closed.

**Cause.** Late rows were refused for as long as an erasure was open. The danger is only that the erasure takes a late copy.

**Fix.** They are refused only while the erasure has a row left in the shard, or has lost its list. The verdict then proves the remainder, and the erasure closes.

**Cost.** One read of the archive against the open lists. An audit before that `verify` still fails.

**Test.** `RepeatingKeysTest.aLateTwinOutlastsTheErasureOfAnotherTenantAndACompaction`.
