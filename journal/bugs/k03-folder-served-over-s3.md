# A folder passed as its own archive behind a server

**Found by** the tester of the stores (a model).

**How it showed.** With the source served by an S3 gateway as the archive, deleting what `release` printed emptied both.

**Cause.** Only mount tables and addresses were compared.

**Fix.** The gate refuses equal local versions on both sides, as over NFS. It also refuses if each source file has an object of its name and SHA-256 from the same millisecond. **Still open:** a gateway that shows other times, as the reproduction's does. Every answer of such a gateway equals that of an honest copy, so only a write into the source, which shardproof never makes, or the operator's word for each upload could tell them apart.

**Wrong turns.** To compare whole seconds would refuse a small export that is uploaded at once.

**Cost.** One more pass over the manifests at each check, unless both sides are on S3. A snapshot of the source is refused as its archive.

**Test.** `ServedFolderTest`, whose last case is expected to fail
