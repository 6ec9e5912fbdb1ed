# `inspect-evidence` failed genuine certificates beside an earlier export

**Found by** the tester of backups and restores (a model).

**How it showed.** After one `manifest --out`, every later certificate and receipt in that folder failed.

**Cause.** It demanded each certificate's manifest as soon as the folder had any.

**Fix.** Outside a bundle, a certificate whose root node is absent is reported as not tested. One with a root must be whole, as before.

**Cost.** None.

**Test.** `DamagedBundleTest.aLaterCertificateBesideAnExportIsGenuineWithoutItsManifest`.
