# A gate can starve if each of its repeats reads for over five minutes

**Found by** a developer (a model), as [a cost of the gate's premises](../premises-of-a-gate.md#cost). It has not been shown on a running service.

**Cause.** A gate has precedence once, for five minutes. After that, each change of another table on which it relies makes it read again.

**Fix.** None. **The bug is open.** A limit that doubled with each lost repeat would end it, but one job could then hold up all others' runs and gates for hours.

**Test.** `PrecedenceTest#aLullOutlastsOneOfASlowGatesRepeats`, which is expected to fail. It makes a gate's calls on a clock of its own, and runs no gate.
