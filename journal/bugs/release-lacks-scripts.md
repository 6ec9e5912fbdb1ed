# The release lacked the scripts that its manual runs

**Found by** a tester (a model), who followed the manual on the unpacked release.

**How it showed.** The walk-through and the page on stores named `scripts/` and `tools/example`, which the release did not hold.

**Cause.** `scripts/package` packed only the program and the pages.

**Fix.** It packs `install-tools`, `s3-server`, `postgres-server` and `tools/example`. The other scripts need the sources, and the README says so.

**Cost.** None.

**Test.** `ReleaseArchiveTest`.
