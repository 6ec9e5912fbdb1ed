# No guess at the gate

## The problem

[The gate of 0.7.0](the-gate.md#the-four-conditions-exactly) excused an obligation on four conditions. Two were guesses: that a source "leaves nothing out", and that
a database table of another name holds other rows. The first had grown to ten tests, one for each lost column, and testers still lost a column in a spelt-out folder and in file names.

## Options

| Option | Result |
|---|---|
| Add file names and spelt-out folders to what is left out | Every source has a file name and a folder, so this equals deleting the condition. |
| Keep the condition of table names, which spares RDS users all listings | Tried as a test on 0.7.0: an archive loaded into a table `emea` loses its column `region`. A renamed table with an uncompared column loses it too. |
| Excuse a source if the home's folder still exists | A half-moved archive has a folder. |
| Believe the home's last audit | The move comes after the audit. |
| **Prove each obligation whose columns the job omits, or take a waiver** | Two conditions are left. Ten tests of likeness, three of a source's four traits and the pass over its paths went. |

## What it costs

`OrdinaryFlowsTest` counts the listings of the first table's archive during the thirtieth table's `certificate` and `release`. They were 0 for plain and RDS exports, and 2 for lossy ones.
They are now 2 for all. A home whose files have changed since its last proof is read too, and the gate does not record that proof, so audit a compacted archive before a long series of gates.

The load test of three jobs showed two costs that I had overlooked. Homes were proved one after another, and each home's expiry was asked in 42 tasks, which made 180 tasks for a release.
Jobs' homes are now proved side by side, in coarser parts. That test's bound on requests leaves out the other archives' listings, which have a bound of their own:
the release now takes 409 to 417 requests, of which 96 list the two other archives, and the former bound for all was 400. Once `ChargesTest` held that charge to the real task, it proved too low (19 requests for 23), and the two listings now count 122.

An archive that cannot be proved now stops the gates of all other tables: one that has expired, lies on an unreachable store, or belongs to a trial. The ways out are `retire`, `withdraw` and `--waive`.
That could teach operators to add `--waive` to every command. It is the reason why a waiver now names its obligations and excuses no others.

The fault run showed how often this happens. Its tables lose and regain rows all the time, and each then stopped all others: nine violations of progress. I looked for evidence that
would tell such a source from a rewrite, and found none. Fewer rows may be a part, other key names may be a rename, and a home that has most of its files may have lost just the ones in the source.
So the run's operators now waive when a refusal names another table, and its checker demands that this table's archive had changed by then.
A second model judged that looser than the old test. The cause never ended, so a mended archive that stopped others for good would have gone unnoticed, and only the table in the refusal was held to a cause.
Now a cause ends when the archive has its first files again, and every table that a waiver through the API gives up needs one. The tables of the careless operator and the custodian may lose owed rows for good, so their causes still never end.

Four tests had asserted a guess, each by releasing beside a home that was gone. They now assert the refusal, and then the way out.

## What is still believed

The first condition goes by names: a source column with an owed column's name and type is taken for that column. A rewrite that fills a column with other values under the same name, and
keeps the old ones in file names, still passes. Proving those obligations too would make each gate of a plain job prove all its earlier shards, and one damaged shard would stop the others.

## A wrong guess

I took it that a waiver for one accepted loss would cover the next loss of the same release, and made waivers name the acts of `erase --gone`. The test for that passed on 0.7.0: a loss
changes the archive, which voids the verdict and its waiver. A released source that returns voids it too. The extra ids went again.
