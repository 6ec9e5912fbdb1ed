# A killed `bundle` left evidence unencrypted

**Found by** a tester (a model).

**How it showed.** After SIGKILL, the draft beside the backups held an earlier shard map, merely deflated.

**Cause.** Each object was copied into the draft as it came, and encrypted in a later pass.

**Fix.** `SealedObjects.put` encrypts an object in memory, and is the only way into a bundle's draft. The later pass is gone. A killed command still leaves its draft, which holds nothing that the bundle would not.

**Options that lost.** Removing old drafts at the next `bundle` would leave them readable until then, and could take another command's draft.

**Cost.** None.

**Test.** `SealedObjectsTest.aDraftGetsAnObjectOnlyInEncryptedForm`.
