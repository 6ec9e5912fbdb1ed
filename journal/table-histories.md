# Tables with a past

**Problem.** The trials behind [what engines read](what-engines-read.md) used tiny tables of one commit. A tester (a model) then found eight tables that passed although an engine misread them. Each needed a history or a size: a delete, an import, a renaming, or over one batch of rows.

**Method.** For each find I read the engine's source for the rule behind it, so as to refuse the kind and no more. `tools/lakehouse/read_back_histories.py` then combines each step with its forms: two kinds of deletes, four nestings by five changes of a field, imports and partitions. Spark writes the tables, the real engines judge them, and `EnginesReadBackTest` demands that none passes for an engine that misreads it, and that every sound or cured one passes.

| Rule in the engine | What follows |
|---|---|
| pyiceberg rebuilds a list or map only if its values are structs, and otherwise casts the stored array by names. | A list of structs of lists of structs is right at any depth. Adding and reordering fields is harmless everywhere, and renaming or replacing one is not. The engines agreed on all 20 combinations. |
| pyiceberg reads each delete file whole, and merges the results by data file. | A Puffin file may keep a vector that the table has replaced, as after any second `DELETE`. That passes if the live vector contains it. |
| pyiceberg looks every stored name up in the name mapping. | A column that was dropped after the import stays in the mapping, and passes. |
| delta-rs deals a vector out to batches in the order of their arrival. | See below. |

**delta-rs's limit was measured,** with twelve scans of tables of six files. Files of 8,192 rows were right each time, and of 8,193 wrong twice. Files of 4,000 rows in several row groups were wrong each time, which the find had not shown. A purged file of 100,000 rows was right. The failure is a race, so these tables are not among the recorded answers.

**A wrong turn.** I first meant to give each file the whole name mapping. A file's identity covers what the table says of it, so any added column would then have voided every verdict of an imported table. A file now gets only those further names for which its manifest's entry has a size, or for which the table keeps no statistics.

**Not built.** This is a fixed product of steps, and no random generator. It has no Delta histories, and no second partition spec.

**Seen and left.** delta-rs 1.5 panics on every table with column mapping by `id`, which is a feature that it lacks entirely.
