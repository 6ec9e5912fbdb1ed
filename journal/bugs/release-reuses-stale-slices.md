# A release took over an interrupted one's slices

**Found by** a tester (a model).

**How it showed.** A row changed between an interrupted `release --sql delete` and its repeat. The repeat signed that it had compared the table, and its script stopped after 10 of 60 rows.

**Cause.** All commands with `--sql` shared their slices on purpose, because the script guards itself. But the receipt was untrue, and a stopped script needs repair by hand.

**Fix.** Each command reads for itself. It still goes on after a change of leader.

**Cost.** An interrupted release reads the whole table again.

**Test.** `DatabaseReleaseTest#noReleaseGoesOnWithTheSlicesOfAnInterruptedOne`
