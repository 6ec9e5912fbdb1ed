# A late row let a check pass over a last copy

**Found by** a model, as the tester of a fix (`late_row_lets_check_pass`).

**How it showed.** A loss was accepted while the database's table held the last copy of the lost rows. After one late row was exported, `check` exited with 0. `release` refused.

**Cause.** `check` did not read a table beside an export. [The first fix](check-passes-table-with-accepted-loss.md) let the export's rows stand in for the table's, and a late export has none of the lost ones.
For the same reason `check` also passed a table with a changed or unarchived row, and a replica.

**Fix.** `check` now reads and judges the table exactly as a `release` without `--sql` does, and only saves nothing. If its job leaves out a table that was released, any accepted loss stops it.

I then went through each place where the gate asks whether it releases. What is left to a release alone is its own output: the files' fingerprints, the list, the script and the obligations' new homes. A failure there says nothing of the rows.

**Cost.** A `check` of an export that names its table reads that table, so it needs the database's password and its primary server.

**Test.** `TableCheckTest`
