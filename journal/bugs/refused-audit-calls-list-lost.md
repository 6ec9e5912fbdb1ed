# An audit that read nothing called a sound list lost

**Found by** a tester (a model), on 0.9.0.

**How it showed.** While the archive was not mounted, `audit` and `status` advised retiring an open erasure, which would have given up its list.

**Cause.** A missing count stood both for a lost list and for an audit that had not looked.

**Fix.** An audit's report says by a field of its own that it has missed a list. An erasure has `auditedAt` only if the audit has counted its rows or missed its list, and `status` shows the last audit that did.

**Options that lost.** Leaving such erasures out of the report would hide that they are open.

**Cost.** A report of 0.9.0 no longer says that a list is lost, until the next audit.

**Test.** `ExactListsTest#anAuditThatReadsNothingCallsNoListLost`.
