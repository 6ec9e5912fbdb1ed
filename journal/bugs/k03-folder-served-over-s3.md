# A folder passed as its own archive behind a server

**Found by** the tester of the stores (a model).

**How it showed.** With the source served by an S3 gateway as the archive, deleting what `release` printed emptied both.

**Cause.** Only mount tables and addresses were compared.

**Fix.** The gate refuses equal local versions on both sides, as over NFS. It refuses if each source file has an object of its name and SHA-256 from the same millisecond. Failing that, a worker watches one source file with inotify while it requests a byte of its namesake, and refuses if the file is opened during each of 32 requests.

**Wrong turns.** To compare whole seconds would refuse a small export that is uploaded at once. At first a file that was renamed after it was written, as most exporters do, was taken for a download and not compared by time; now only a time of whole milliseconds is.

**Still open.** A gateway that shows other times, and either runs on another machine than that worker or answers without opening the file. Each of its answers equals that of an honest copy, and this machine sees nothing else of it. Only a write into the source, which shardproof never makes, could tell them apart.

**Cost.** Up to two more passes over the manifests at each check, unless both sides are on S3, and one request where the archive is a byte copy. A snapshot of the source is refused as its archive.

**Test.** `ServedFolderTest`, whose last case is expected to fail
