# Spark read the folder `keep=7d` as 7.0

**Found by** a tester of plain files, tables and stores (a model).

**How it showed.** Only the folders `keep=7d/` and `keep=30d/` held a text. The source was released, and Spark then gave 7.0 and 30.0. Trials also showed that Spark rounds a long fraction or a number of 39 digits, and that DuckDB reads `inf` and `epoch` as dates.

**Cause.** The [test for guessed types](text-folder-read-as-number.md) knew neither Java's suffixes nor those words, and took every plain number for exact.

**Fix.** These texts need `typed-folders` too. They are kept out of the rule that tells two folders' values apart, under which the hexadecimal names `1d` and `1f` would become one.

**Cost.** An archive with such a name needs the assumption even if its other folders would make engines guess text. The list comes from trials, and may be incomplete.

**Test.** `GuessedFolderTypesTest`.
