# The upgrade listed an erasure's rows while they were unmounted

**Found by** a tester (a model), before any release had lists. This was during the work on 0.9.0.

**What happened.** The first audit after the upgrade failed, because a part of the archive was missing. It still gave the open erasure of 0.8.0 its list, which was empty, and deleted the selection.
With the files back, audits said that no row was left to erase, and failed once the erasure was half done.

**Fix.** The list waits for a look that proves all owed rows, as the closing of an erasure does, and is never made from an archive that has been released into another. The selection serves until then. `FormerErasuresTest` has the case.
