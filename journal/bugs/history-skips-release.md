# `history` skipped events between two pages

**Found by** the tester of the cluster under faults (a model).

**How it showed.** A release was missing, with no sign of a gap.

**Cause.** A page began at a place in a list whose front is trimmed.

**Fix.** Events have numbers that snapshots keep, and pages begin at a number.

**Cost.** Ledger format 4.

**Test.** `FencedEntriesTest.anEventKeepsItsNumberWhileOlderOnesGiveWay`.
