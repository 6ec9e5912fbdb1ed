# Two tables below one top folder used each other's lists of erased rows

**Found by** a reviewer (a model), by reading. A tester (a model) reproduced it.

**How it showed.** One `erase --jobs a,b` listed a row of `a`. A row with the same key and selected value then came to `b`, was released and was lost, and the audit of `b` passed.
It took `lake/{ws}/table=a/` beside `lake/{ws}/table=b/` with ranges, or `lake/_b/` within a `lake/` that skips it. Plain `lake/{ws}/a/` beside `lake/{ws}/b/` does not verify at all.

**Cause.** A section of a list named the other archives by their top folders, and dropped those that overlap its own, so that a bundle's audit under another name would still find it.

**Fix.** A section also names the overlapping jobs that share no file with its own, with their patterns (`Selector.beside`, an optional field). It applies neither to those jobs, nor to
one whose pattern begins with theirs, nor to a migration whose origins are all among them.

| Option | Why it lost |
|---|---|
| Refuse such an `erase` | It is the manual's example of two months, and the refusal `jobs-needed` asks for it. |
| Go by the jobs' names alone | A later job of the same table, and a bundle's audit, have other names. |

**Limits.** Lists that unreleased builds wrote lack the field. By reading, a later job still gets both lists if it shares the top folder and spells out a folder for which the erasure's job had a placeholder.

**Test.** The first three tests of `OtherJobsListsTest`.
