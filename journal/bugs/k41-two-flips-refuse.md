# Two different misreads in a row refused a sound file

**Found by** the tester of clients, access and stress (a model).

**How it showed.** The file was `file-unstable`, though every later read was right.

**Cause.** Later reads counted only if they equalled one of the first two.

**Fix.** Any two reads in a row that agree count, within four.

**Cost.** None.

**Test.** `ConfirmedReadsTest.twoDifferentMisreadsInARowRefuseNothing`.
