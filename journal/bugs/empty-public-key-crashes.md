# A public key without any bits crashed the command

**Found by** a tester (a model). Version 0.8.0 does the same.

**Cause.** The JDK reads a key's last byte before it tests the length, and throws an exception that is not declared.

**Fix.** Such a key is refused like any other that is not an Ed25519 key.

**Test.** `EnvelopeTest.aKeyOfAnotherLengthIsNoKey`.
