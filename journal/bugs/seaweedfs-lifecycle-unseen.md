# On SeaweedFS an archive that expired the next day was released

**Found by** the tester of the stores (a model).

**How it showed.** Under the rule `Expiration: 1 day`, `release` printed the source.

**Cause.** A HEAD without `x-amz-expiration` was taken for "never", and SeaweedFS never sends it.

**Fix.** `S3Retention` reads the bucket's lifecycle rules. Only Amazon and MinIO may do without, since they announce expiries. A 404
counts as no rules; a denial, a 501 or an unknown form refuses.

**Wrong turns.** Reading the rules was not enough. After the rule was deleted, as the refusal advises, the server's record of the file
still had `TtlSec: 86400`. Such a bucket answers with an empty configuration where an untouched one gives 404, so it is refused too. A
rule that was replaced or disabled leaves no such trace, so [any rule refuses](seaweedfs-replaced-rule.md).

**Cost.** Other stores need `s3:GetLifecycleConfiguration`, and so do Amazon and MinIO behind a proxy that replaces the `Server`
header.

**Test.** `RetentionTest`, and `MinioStoreTest` and `SeaweedFsStoreTest` on the real servers.
