# An acceptance stranded an earlier certificate

**Found by** a model, as a tester. Its script, `acceptance_strands_certificate`, was not kept. Of 32 orders of its steps, four showed the same symptom.

**How it showed.** After a certificate, late rows, an acceptance and a release, the audit of a sound archive exited with 3. Version 0.7.0 passes it.

**Cause.** One tenant was accepted while another had an unverified late row. No pick of files or keys gave the accepted rows, and the certificate's own files [no longer prove them](late-row-hides-loss-of-accepted-rows.md).

**Fix.** Audits and verdicts [look for such a record tenant by tenant](../finding-rows-by-tenant.md).

**Cost.** Further reads of the shard, only while an accepted record is not found otherwise.

**Test.** `AcceptedTenantsTest.aCertificateOutlastsAnAcceptanceBesideAnotherTenantsLateRow` and `butNoOtherRowTakesThePlaceOfAnOwedOne`.
