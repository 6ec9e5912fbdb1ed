# A late row let a check pass over a last copy

**Found by** a model, as the tester of a fix (`late_row_lets_check_pass`).

**How it showed.** A loss was accepted while the database's table held the last copy of the lost rows. After one late row was exported, `check` exited with 0. `release` refused.

**Cause.** It is a gap in the refusal of such checks, and has not been traced further.

**Fix.** None has been tried. **The bug is open.**

**Test.** There is none yet.
