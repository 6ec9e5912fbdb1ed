# An access key without its secret gave way to the machine's role

**Found by** a tester (a model). Earlier versions had the bug through the SDK's chain. This was during the work on 0.9.0.

**How it showed.** With `AWS_ACCESS_KEY_ID` set and `AWS_SECRET_ACCESS_KEY` absent or empty, a process signed as the role that a mock of the instance metadata gave it.

**Cause.** The variables counted as a source only if both were there, so the rule that asks only the first source passed over them.

**Fix.** The id alone chooses that source, and the error names the missing secret.

**Test.** `IdentityTest.aKeyWithoutItsSecretDoesNotGiveWayToTheMachinesRole`.
