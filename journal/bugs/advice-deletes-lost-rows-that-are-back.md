# Advice ended in deleting lost rows that had been put back

**Found by** a tester (a model).

**How it showed.** An archive lost four released rows, and the loss was accepted. Once they were put back, the audit ended with "announce a new erasure before you delete them again", about their only copy. The alarm beside it said that released rows were not found, above 20 of 20 rows. An earlier fix had reworded this very sentence, and tested its words.

**Cause.** Several messages took every `erase` for a wish to be rid of the rows, although `--gone` mostly accepts a loss. A new test found four: the audit, the warning of an acceptance, and two refusals of a top-up. Three of them sent the operator to the source, which may hold the last copy.

**Fix.** Wherever rows may have been lost, the message says to keep them and to make them owed again. Only the selection of an erasure frees any. After an erase, the alarm says that the rows are not exactly the owed ones, since they may be too many. A half-deleted shard may go on only once a release prints its files again, and no longer after a passed audit, which also passes after an accepted loss.

**Options that lost.** A flag on each acceptance could say whether it meant a loss, but that is a new option, and no earlier acceptance has it.

**Test.** `FollowedAdviceTest` runs each command that a message spells out, deletes whatever a message speaks of deleting, and then looks whether the copy is still there and owed. All six of its cases failed before.
