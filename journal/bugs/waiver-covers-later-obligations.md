# A waiver that named nothing later freed a last copy

**Found by** a tester of 0.7.0's erasures and gate, as a lead seen once, (a model).

**How it showed.** `certificate --waive` passed while the other job's rows were safe at home, so its act named no obligation. The home was then deleted, and a plain `release` printed the last copy.

**Cause.** A waiver was looked up by its verdict alone, and then skipped the whole step.

**Fix.** `Waivers` keeps the ids that each act names. The gate passes over those and tests all others, and a repeated `--waive` signs a further act if more is at risk. Waivers of 0.7.0 named their obligations already, so they shrink in the same way.

**Cost.** A waived shard's later gates prove the other obligations again.

**Test.** `DisguisedArchiveTest.aWaiverThatNamedNothingFreesNoLastCopy` and `aWaiverExcusesNoLaterObligation`.
