# SeaweedFS rounds a rule's days down

**Found by** the second tester of the deletion gate (a model).

**How it showed.** A rule of 2,557 days was stored as 2,550, and 9,000 as 8,760; 36,500 overflowed. The gate released an archive whose `keptUntil` lay between. The evidence is the filer's own record; no deletion was watched.

**Cause.** `S3Retention` believes the rule's days.

**Fix.** The days are rounded as SeaweedFS's `fitTtlCount` does, and a lifetime of 2^31 seconds or more is refused. That holds for every store
but Amazon S3 and MinIO, since a proxy can hide the make. Where the make shows, [any rule refuses](seaweedfs-replaced-rule.md).

**Cost.** On other stores too, `keptUntil` must lie before the rounded end.

**Test.** `RetentionTest.seaweedFsBehindAProxyRoundsALifetimeDown` and `aLifetimeThatOverflowsOnSeaweedFsIsUnknown`.
