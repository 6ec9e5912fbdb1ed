# A stolen hash key left late rows no way out

**Found by** a model, as the tester of a fix (`stolen_key_strands_top_up`).

**How it showed.** After `restore --key-stolen`, one late row failed a sound archive's audit for good.

**Cause.** [The fix for stolen keys](restored-job-keeps-stolen-hash-key.md) refused every verdict under such a key, and no other job can top up a release.

**Fix.** A released shard's late rows are compared, and pass the gate with a signed waiver.

**Test.** `StolenKeyTest.aTopUpCanHaveNoOtherKeySoItsReleaseNeedsAWaiver`
