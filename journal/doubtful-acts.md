# Erasures that 0.7.0 got wrong

## The problem

The [mistakes of 0.7.0](jobs-of-an-erasure.md) have left remainders in ledgers and bundles, and those go on passing the loss of rows that nobody named. A closed erasure's selector is deleted, so the right remainder cannot be worked out again.

| Option | Why it lost or won |
|---|---|
| Drop the suspect remainders in a migration | A sound archive would fail as MISMATCH with no word of the cause, and later erasures would fall too. Bundles would need the same step. |
| Doubt every erasure of 0.7.0 | Nearly all were announced and carried out under one job, and are right. |
| Only warn | An empty archive would still pass. |
| **Look for each mistake's trace at audits and gates** | Chosen, as `DoubtfulAct`. It changes nothing stored, and serves ledgers, bundles and restores alike. |

## The traces

Every erasure now signs its `jobs`, so an act without them is one of 0.7.0.

| Mistake | Trace | The audit |
|---|---|---|
| Another job's unit, NULL or default | The two jobs' terms differ in a selected column. | fails |
| A rewrite in another unit | One record has remainders in homes with different units. | fails |
| Rows freed by an erasure that never opened | A remainder rests on an erasure that is not open. | fails |
| A repeat that outlived its withdrawal | An equal act was withdrawn after this one was recorded. | fails |
| `--gone` in a vacated folder | The last remainder is empty or lies elsewhere, and its folder was released as a source. | fails |
| A sibling table | The announcing job has the same top folder, and other files. | warns, since months look the same |
| Any of these, with the announcing job absent, as in a bundle | This job has a unit or a spelled-out folder. | warns |

One way out serves all: accepting the whole shard drops its earlier remainders, so whatever is there is owed again. The gate treats a doubt like an accepted loss, so a source that is still there is not printed again without a waiver.

## What it misses

The upgrade [adds further doubts](mending-at-the-upgrade.md).
A withdrawn repeat with fewer rows fails the audit too. One with another reason is not taken for a twin, since it looks like a second request.
A bundle cannot show an acceptance in a vacated folder, since it lacks the other job's release. That job still owes the rows.
