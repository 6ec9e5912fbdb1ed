# The chain rule missed a column's folder in another letter case

**Found by** the tester of the late fixes (a model).

**How it showed.** A released archive with a column `Region` was partitioned anew into folders `region=eu`. A second job with `uncompared: [region]` released it, and so printed the only copy of that column.

**Cause.** The rule had just been narrowed to folders that are named after the column, and it compared the exact name.

**Fix.** It ignores case. A later fix covers [a folder under any other name](chain-guesses-folders-from-pattern.md) too.

**Cost.** None.

**Test.** `FolderRuleTest#elsewhereItTakesAFolderThatCouldHoldTheColumn`.
