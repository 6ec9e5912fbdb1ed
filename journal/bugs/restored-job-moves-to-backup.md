# A restored job moved to a backup in another store

**Found by** a tester (a model).

**How it showed.** After a restore, one `verify` under another profile made a backup the archive, without `--moved`. An audit through another endpoint likewise counted as the job's own. A home from before there were pins had the same gap.

**Cause.** Only a job's pin said where its archive lay, and a bundle brings none.

**Fix.** A job without a pin has its archive where its rows were last found (`MoveRule.pinsOrHomes`). If the client does not know the place, a worker must find the folder there. A home without a place takes its job's pin. If there is none either, another profile or a new `at` counts as a move.

**Options that lost.** Pins in bundles would bind the sources to the lost machine too. To ignore the machine in a place's name would let a restore on a backup host move the archive there.

**Cost.** A restore on a new machine with local disks needs one `verify --moved`. If neither the job nor its homes ever had a place, and only the environment has changed, the first `verify` pins whatever it finds. Nothing recorded tells that from the real store.

**Test.** `ArchiveMoveTest.aRestoredJobKeepsTheStoreOfItsArchive`, `aHomeFromBeforePinsDoesNotFollowANewPlace` and `PinnedPlacesTest.anAuditPinsNothing`.
