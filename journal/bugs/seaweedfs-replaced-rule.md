# An archive under a replaced rule was released on SeaweedFS

**Found by** reading its source (a model).

**How it showed.** Files were written under a rule of one day. The rule was then moved to another prefix, or lengthened to 2,555 days, which is what an operator does
when the gate refuses. The gate passed. After the move the server's record of the file still had one day, and in both cases so had the volume with its bytes. No deletion was watched.

**Cause.** The gate believed the bucket's present rules, but SeaweedFS keeps every earlier one on the files that it covered.

**Fix.** On SeaweedFS, only a bucket that has never had a rule passes. It alone answers 404.

**Wrong turns.** No answer shows a file's lifetime: its mark is an internal header, and a HEAD has the same headers with and without one. Believing at least a rule that
covers the file fails on the lengthened rule.

**Why a harmless rule stays refused.** In 4.18, a new configuration replaces the stored text, and only adds to the filer's lifetimes. GetBucketLifecycle shows those lifetimes only
while no text is stored. On the real server, a bucket with a rule that only aborts uploads, or covers another prefix, gave the same rules, tags, headers and bytes as one in which that
rule had replaced a harmful one, although only the second's file had a lifetime. Versioning is no sign either: it spares the files only if it began before the first rule.

Removing the rules makes 4.18 answer from the filer's lifetimes, which would tell the two apart. The gate cannot do that, since it never writes, and it does not advise it. By the source,
versions from 4.24 on erase those lifetimes with the rules, and then answer 404 although files can still carry one. Such a bucket passes like one with
[a lifetime of the filer's own](seaweedfs-path-ttl-unseen.md). Those versions were not run.

**Cost.** A sound archive on SeaweedFS is not released from a bucket with any lifecycle rule, even one for another prefix, since that looks just like a rule that was moved.
It must be copied to a bucket of its own. Verdicts and audits are not affected. Behind a proxy that hides [the server's headers and errors](proxied-seaweedfs.md), the present rules are still believed.

**Test.** `SeaweedFsStoreTest.aFileThatWasWrittenUnderARuleIsNeverKnownToLast`, and `RetentionTest.seaweedFsBehindAProxyIsKnownByItsFilesHeaders`.
In the former class, `aHarmlessRuleGivesTheSameAnswersAsOneThatReplacedAHarmfulRule` is the comparison above, and `aRuleThatOnlyAbortsUploadsKeepsTheFiles` and
`aRuleForAnotherPrefixKeepsTheFiles` are expected to fail.
