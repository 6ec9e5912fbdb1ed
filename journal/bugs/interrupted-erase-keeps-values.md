# An interrupted erasure left its values in the work store

**Found by** a tester of erasures (a model).

**How it showed.** The selector of a killed `erase` stayed in scratch until the leader changed.

**Cause.** After any failure the entry's fate was taken to be unknown.

**Fix.** The selector is deleted after every failure that came before its entry was handed to the log.

**Cost.** None.

**Test.** `RepeatedActTest.anEraseWhoseCallerLeavesKeepsNoValue`.
