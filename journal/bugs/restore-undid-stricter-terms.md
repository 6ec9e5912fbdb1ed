# A restore undid a longer lifetime, a stolen key and a revocation

**Found by** a tester (a model).

**How it showed.** After a restore of the latest bundle, a gate released an archive into one that was kept ten years less, and another passed rows under a stolen key. After the loss of all disks, a revoked operator was let in, and audits said nothing.

**Cause.** The first two changes were no links. A checkpoint's revocations counted only in the deployment that had issued it.

**Fix.** An extension and the declaration of a theft are links, and their commands ask for a new bundle. Repeating the edit or the declaration gives the same link. A cluster's own checkpoints bind its later deployments to their revocations.

**Cost.** A new bundle after each such change.

**Test.** `RolledBackStateTest.aLongerLifetimeIsMissedUntilTheJobFileHasPromisedItAgain` and `aStolenKeyIsMissedUntilItIsDeclaredAgain`, and `LineageTest.aRevocationBindsTheNextLedgerOfItsClusterButNoOtherCluster`.
