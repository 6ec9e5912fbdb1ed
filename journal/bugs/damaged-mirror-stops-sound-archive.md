# A damaged mirror put the sound archive in doubt

**Found by** a tester (a model).

**How it showed.** A mirror with the same bucket name was audited through another endpoint. One of its files was cut short, and every gate of the job then refused.

**Cause.** A finding was kept from other jobs only if the profiles' names differed.

**Fix.** An audit's copy keeps its findings from the jobs whose archives lie at another place. A file with the very same version and other bytes still counts against them, since one store can have two names.

**Options that lost.** To drop that last comparison too would miss rot that was read under a store's second name.

**Cost.** None.

**Test.** `KnownDamageTest.aDamagedMirrorLeavesTheJobAlone`.
