# `check` waited ten minutes for a work store, and then called the manifest lost

**Found by** the tester of the stores (a model).

**How it showed.** With the work store down, `check` gave no answer for 603 s, and then exit 1.

**Cause.** Only the listing ran under the timer, and any refusal of an inspection counted as a loss.

**Fix.** `Patience` watches the whole gate, and any task can report an outage. Only an object that is absent or damaged is lost.

**Cost.** None.

**Test.** `GateFaultsTest#aWorkStoreThatIsDownGivesNoAnswerAndNoLateRelease`
