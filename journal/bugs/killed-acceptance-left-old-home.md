# A killed acceptance left the old home

**Found by** a tester (a model).

**How it showed.** `erase --gone` on a moved archive was killed just after its entry. Its repeat succeeded, but other jobs' gates still looked at the old path, and refused.

**Cause.** The homes followed in a second entry, which the repeat did not make.

**Fix.** The act's entry carries the homes.

**Cost.** None.

**Test.** `InterruptedActTest.anAcceptanceMovesTheHomesInItsOwnEntry`.
