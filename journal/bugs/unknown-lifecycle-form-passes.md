# An unknown part of a lifecycle rule counted as harmless

**Found by** a reviewer of the code (a model).

**How it showed.** A rule in the form of Alibaba OSS expired everything but `logs/`. The gate read it as expiring only `logs/`, and released the source.

**Cause.** Prefixes and tags were taken from any depth, and unknown actions were ignored. The listing of versions likewise ended in silence if it lacked `IsTruncated`.

**Fix.** A filter with an unknown part covers every file, and an unknown action or kind of expiry is refused. A listing is refused if it has a key in an unknown element or an unknown encoding, or lacks a flag.

**Cost.** A store with a harmless action that we do not know cannot pass the gate until that rule is disabled.

**Test.** `RetentionTest` and `UnknownRepliesTest`.
