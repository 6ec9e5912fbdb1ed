# A bundle holds a table's slices unencrypted

**Found by** a developer (a model), who followed [a lead](mistyped-url-shows-password.md).

**How it showed.** Anyone who has the bundle can read the table's definition, the keys that bound its slices, and each slice's SHA-256. That sum has no secret, so it confirms a guess at a slice of very few rows.

**Cause.** The slices are copied like the nodes of a manifest, which are meant to be tested without the passphrase.

**Fix.** A bundle now encrypts every object that is no manifest. [The design](../reports-claim-what-they-compared.md) has the reasons.

**Test.** `BundledSlicesTest`.
