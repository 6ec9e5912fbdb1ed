# One readable file vouched for files whose key was gone

**Found by** a tester (a model).

**How it showed.** A MinIO archive's master key was replaced, and later files were written under the new one. `release` printed the source of a shard whose only archive file answered `KeyNotFound`.

**Cause.** The gate tried one file for each key name. MinIO calls every master key `AES256`, and its HEAD uses no key for a multipart file.

**Fix.** Only on Amazon, where a key's name is never reused, does one file stand for others. Elsewhere each encrypted file gives one byte.

**Option that lost.** A one-byte read in place of the HEAD would save a request. But the rules for lifetimes were tried on each store's HEAD, and not on its ranged reads.

**Cost.** Two requests for each encrypted file in place of one, also in certificates and audits.

**Test.** `KeysAndReplicasTest.elsewhereNoFileVouchesForAnother`.
