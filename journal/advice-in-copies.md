# Advice for an archive that may be a copy

## The problem

The random operator broke an invariant in 21 of 20,000 sequences, always on a list of `extra` keys. In the worst kind, a job with other columns read a rewritten copy of a released archive, and
listed released keys without saying to keep them. An operator who repairs the copy and then drops the original loses them.

The rule took equal columns and key as the only sign of a copy. So a guess granted trust: "other columns, therefore another table".

## Options

| Option | Why it lost or won |
|---|---|
| A wider likeness, such as a shared key or most columns | It is still a guess, since a rewrite can rename all of them. |
| Look the listed keys up in every home | It is evidence, but it reads other tables' cold archives for each list, and small integer keys match by chance. |
| **Say to keep beside any obligation that is safe only at its home** | Chosen. Only RDS's names for both tables lift it. |

The price is a departure from the design: a table without status files gets no plain list once another job has passed the gate. So that advice has its own wording, "if this archive is a rewritten copy of that job's",
which its operator can answer at once. A list that already stands gains it from the gate's entry, and is not voided, since its input is the same.

## What else the same sequences and a tester showed

- A list with *any* advice counted as safe, by a comparison of its text, and was never reviewed. A decision now records whether it keeps all its rows.
- A withdrawn certificate hid that its rows had been VERIFIED, and so took the precaution away.
- Two ranges counted as disjoint by an outdated name, or although the jobs took the column from different folder levels. They now go by the home's reading alone.
- A repair of a `duplicate` or `misplaced` key also removes source rows, and a source can be a home. No scope counts there, since a misplaced row is of another shard.

Some of the 21 were faults of the model. It demanded a refusal for a byte copy of any archive that a release had ever had, though the rule speaks of the present home, and of files that the work store can still name.
Those lists said to keep their keys. The model now asks the ledger for the home.

## Advice after acts

| Fault | Options | Chosen |
|---|---|---|
| Retired rows that were VERIFIED again were plain `extra`. | Let no retirement count, so that such a job would never give another a plain list. Or count one only if it ends the VERIFIED, as that of a release does, and none follows. | The second. The ledger notes whether a VERIFIED came after its rows' retirement. |
| `offenders --all` let a repair copy erased rows back. | Mark exactly the selected keys, which needs the selector for good, though it names the people who asked to be forgotten. Mark only the shards that the act names, which misses selected rows that no obligation had. Add a column, which existing scripts would ignore. Or set `_keep` on every `missing` and `altered` key. | The last. Its price is that the operator must filter those keys by their own record of erasures. |
| A list named an obligation that had ended. | Void it in the act's entry, which misses a list in flight, and leaves a shard without a verdict although no file changed. Or have the next run list it anew. | The second. A decision stores the id that it names, and `status` says when that has ended. |

## The whole rule

Operators remove `extra` and `duplicate` rows, and overwrite `altered` ones. So a list of any keys but `missing` ones says to keep the archive's rows, unless every open obligation is safe from the repair. One is safe if its
range or shard has none of these rows, if it is this job's and is proved in the source, or if it is proved to last at a home that shares no folder and no file's bytes with this archive.

A shard with `extra` keys is refused instead, as `released-rows-at-risk`, if an unsafe release shares such a folder or file, or has the job's columns and key. Any archive may be a rewritten copy of a home, whatever its columns.
So a list says to keep `extra` keys beside any obligation that is safe only at its home, unless RDS's status files name different tables for the two sources. It says to keep
`duplicate` and `misplaced` rows if its source is a home. It also says to keep rows after a restore, and if source files have vanished since the shard was VERIFIED. A new obligation voids other jobs' lists for its archive, and for copies of its files, and so does a home's move into their archive. If a lost manifest hides whether an archive is such a copy, its lists stand and say to keep their rows.
A list tells of the moment of the last `verify`, which asks again whether the obligations are safe. So run it just before a repair.

A copy of a released archive in which every file was rewritten looks like another table. Its released keys can be listed as `extra`, marked to be kept, while they are proved at their home.
