# `explain` states a repaired fault as present

**Found by** the tester who followed the manual as a newcomer (a model). 0.7.0 has it too.

**How it shows.** After a duplicate's second copy has been dropped, and before the next `verify`, `explain` still says that the key occurs more than once, and that its copies are equal. Those are the source's and the archive's only one.
A missing row that has been copied is still called missing. No row is lost while the source remains, since the next `verify` finds a second repair's damage.

**Cause.** Its first line gives the last verdict's kind in the present tense, and nothing compares that with the files as they are now.

**Fix.** `explain` holds each file to its manifest's version, and otherwise asks for `verify`. [The design](../reports-claim-what-they-compared.md) has the reasons.

**Test.** `ExplainAdviceTest.aRepairedFileIsNotExplainedByItsOldVerdict`.
