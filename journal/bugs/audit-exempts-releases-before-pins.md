# An audit passed what might be the source of a release from before pins

**Found by** a developer (a model), by reading.

**How it showed.** In a store that may serve one file under two names, an archive with the very bytes of its remaining source passed the audit without `separate-copy`.

**Cause.** Old obligations were exempt, so that they would still audit.

**Fix.** They get the test that later ones do. It ends once the source is gone, or with the assumption. In a bundle, two local folders still count as disks.

**Test.** `OpenOldReleasesTest.anAuditDoesNotPassWhatMayBeTheSourceOfAReleaseFromBeforePins`
