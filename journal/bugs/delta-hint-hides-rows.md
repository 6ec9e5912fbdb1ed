# Delta's `_last_checkpoint` hid rows from Spark

**Found by** a reader of the journal (a model).

**How it showed.** We edited the hint of two tables that Spark had written, in 20 ways. With an empty list of sidecars, Spark gave one row of five without an error. With a schema that lacks `add`, it failed. delta-rs failed if the hint named an absent later checkpoint, or another number of parts. Both passed over a hint that lags or cannot be parsed, and Spark over one with a wrong checksum, which is optional.

**Cause.** This reader lists the log, so it never opened the hint.

**Fix.** `CheckpointHint` holds the hint's version, parts, sidecars, protocol, metadata and schema to the checkpoint. The copy of the sidecars' schema in a checkpoint's own tags is checked alike. The hint is read before the log is listed, so a writer's new checkpoint cannot make it look false. Its checksum is not computed: deleting a bad hint costs nothing.

**Cost.** Each look at a Delta table takes one more listing of one name, and one more read.

**Also tried.** A `.crc` whose list of files lacks one misled neither engine.

**A gap.** A hint without `parts` passed beside a checkpoint in two, on which delta-rs fails. A tester (a model) found that with `hint.py`, and no parts now mean one.

**Test.** `CheckpointHintTest`
