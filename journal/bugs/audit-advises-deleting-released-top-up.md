# An audit advises deleting a released top-up (open)

**Found by** the tester of the fixes to erasures (a model).

**How it showed.** Erased rows were exported, archived and released again. The next audit took them for erased rows that had come back. A fix caused it: only an act admits an outdated digest again, but the gate passes a top-up that has one.

**Fix.** None has been tried, and there is no test yet.
