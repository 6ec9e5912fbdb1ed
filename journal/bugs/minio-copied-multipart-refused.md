# On MinIO a copied multipart object was refused as corrupt

**Found by** the tester of the stores (a model).

**How it showed.** After CopyObject, a sound file never matched the store's checksum.

**Cause.** The copy has one part, but keeps the composite checksum of the original's several.

**Fix.** A composite checksum counts as none if the store says that the first part is the whole object. The file is then read twice.

**Test.** `aCopyThatKeepsTheChecksumOfItsOriginalsPartsCountsAsUnchecked` in `AmazonTest`.
