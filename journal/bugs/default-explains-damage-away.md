# An audit took a default that an edit could not

**Found by** a tester of 0.7.0's erasures and gate (a model).

**How it showed.** `audit` with another default in its job file passed a released shard whose added column had changed.

**Cause.** `AuditTerms` held the job file only against the release's terms, which lack an added column.

**Fix.** Edits and audits now share `EditRule.otherReading`. A default under which an audit of the job's own archive has passed is recorded too.

**Cost.** An audit's log entry carries its job file if that is not the kept one.

**Test.** `AddedDefaultTest.noEditExplainsAChangedValueAway` and `aDefaultThatOnlyAnAuditHasUsedCountsToo`.
