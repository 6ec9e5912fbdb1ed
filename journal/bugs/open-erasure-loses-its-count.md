# An audit no longer counted an open erasure's rows

**Found by** the random operator (a model wrote its oracle), in nine of the 661 seeds from 21,000 on.

**How it showed.** An audit gave no `rowsLeft` for an open erasure. Seed 21013 passes on `e9275759`, so a later fix has brought this.

**Cause.** Not traced. The deletion of forgotten erasures' values may take some that a restore needs again.

**Fix.** None has been tried. **The bug is open.**

**Test.** There is none yet. `RandomOperatorMovesTest` shows it with `-Dmoves.first=21013 -Dmoves.seeds=1`.
