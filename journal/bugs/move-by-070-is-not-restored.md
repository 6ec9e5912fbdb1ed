# A restore follows no move that 0.7.0 recorded (open)

**Found by** the tester of the fixes to restores (a model).

**How it showed.** The job stayed at its abandoned archive, whose audit passed.

**Fix.** None has been tried, and there is no test yet.
