# A bundle holds a table's slices unencrypted

**Found by** a developer (a model), who followed [a lead](mistyped-url-shows-password.md).

**How it showed.** Anyone who has the bundle can read the table's definition, the keys that bound its slices, and each slice's SHA-256. That sum has no secret, so it confirms a guess at a slice of very few rows.

**Cause.** The slices are copied like the nodes of a manifest, which are meant to be tested without the passphrase.

**Fix.** None was tried. **The bug is open.** Each could be encrypted under a key from the sealed part, in a folder like `keys/`. That changes the format of the only backup, and too little time was left to test it.

**Test.** `OpenBundledSlicesTest`, which is expected to fail.
