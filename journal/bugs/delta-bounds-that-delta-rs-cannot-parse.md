# Two Delta tables passed that delta-rs cannot open

**Found by** a tester (a model), as `delta_passes_though_deltars_fails`. This was during the work on 0.9.0.

**A bound.** Refusing every value outside the years 1 to 9999 would have refused sound tables. These trials of `to_pyarrow_table` in delta-rs 1.5 set the rule of `FAR_BOUND`:

| Bound in the log | Result |
|---|---|
| A column's date in the year 0, before it, or after 9999 | Fails |
| A date after 9999 in a struct | Reads |
| A timestamp in the year 0 | Reads |
| A timestamp after 9999, also in a struct, or before the year 0 | Fails |
| Spark's 0001-01-01 in UTC, and its 9999-12-31 23:59:59.999999 in UTC or Lima | Reads |
| Spark's 0001-01-01 in Tokyo, whose offset is `+09:18:59` | Fails, which nobody had reported |
| A timestamp after 9999 of a file that has been removed | Reads, so a rewrite is enough |

**A removal.** It may leave out its partition values, and delta-rs then parses those of the checkpoint. `DeltaState` now reads them there, but only if the table is partitioned and some removal lacks them.

The reader is stricter, so its version rose to 9.
