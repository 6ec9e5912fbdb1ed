# `init` dropped a folder's label if many values were empty

**Found by** the fourth tester of the clients (a model).

**How it showed.** An archive had the folders `region=eu` and `region=`, which pyarrow and DuckDB write for the empty string. `init` drafted `arc/{region}/`, and `verify` refused the sound archive as `read-back`.

**Cause.** A folder with nothing after its label did not count in the vote for that label.

**Fix.** It counts if the label ends in `=`.

**Cost.** None.

**Test.** `InitEmptyValuesTest`.
