# The sizes of the last scans, second reads and joins

Written afterwards, from the code and its history. None of these changes was measured alone.

## The problem

[From 4 to 16 machines](scaling-out.md) the whole job kept 78% of its efficiency. Half of the loss was the drill-down, which had 47 tasks
for 48 places, and a quarter the scan and its tail. Smaller tasks cure both, but each costs the leader memory, and a task whose size
changes gets another id, so that finished work is done again.

## Scans

| Option | Outcome |
|---|---|
| The listing task cuts by the fleet's size (`782224b`) | 82% in place of 78% on 32 modelled workers, but [356,000 scans and full heaps](scaling-out.md#the-finer-rule-was-removed) at the target: it does not know how large the job will turn out. |
| Cut again once the listing has ended (`c5a0c1a`) | **Chosen.** The aim follows the whole size and is at least 1/32,768 of it. At the target that is above the 4 GB bound, so nothing is cut. |

Only the archive is cut, since it is scanned last. A chunk that the ledger knows is left whole, so a fleet of another size finds
the same scans. The price is one `Split` task for each large new chunk, before its scan.

## Second reads

| A part's size follows | Outcome |
|---|---|
| The chunk: one task for each | The 47 tasks above |
| The fleet (not built) | A run resumed on other machines would not find its finished tasks. |
| The damage: 1/128 of all that a side reads again (`c5a0c1a`) | Repairing one shard changed the ids of another's tasks, which then ran again. `aRepairOfOneShardReadsNoFileOfAnotherThatStillDisagrees` holds that case. |
| The job: 1/8,192 of its bytes, rounded down to a power of two, and at least 4 MB (`aa130df`) | **Chosen.** |

The rounding keeps the size through a repair. It still changes when a job of over 64 GB passes a power of two, as it may while
released sources are deleted. Shards that still disagree may then be read once more; no verdict depends on it.

## Joins

A shard's records were shared among 16 joins. Each join opens every input, and parts made the inputs more, so a shard now has about as many joins
as each has megabytes, from 8 MB to 2 GB.

A join that is larger than its memory fills several tables, and read every input again for each. For a whale workspace that was most of
the job's requests. Since `45ef0ba` it first copies its slice to the worker's disk, [as the uniqueness check does](large-task-descriptions.md),
with two requests an input. It does not if the work store is local or two tables suffice, unless the inputs' indexes would take a quarter of its memory.

## What it cost

One shard of a billion unsorted rows is read again whole, so the parts turn 340 inputs into 6,414, and every join opens each.

| Data | Before | After |
|---|---|---|
| Seed 7, 10.2 GB of scratch, on an idle machine, in turn | `1098d63`: 119, 125, 115 s | `c79f52f`: 121, 125, 121 s |
| Seed 1, 15.3 GB of scratch, on a very busy one, in turn | `0fdc21d`: 132, 143 s | `b2ad47f`: 163, 152, 167 s |

So a large drill-down in one shard is **about 17% slower**. There 128 joins in place of 32 read over 74 GB of scratch, and took about 24 s in
place of 8. We had measured the change only on jobs of 150 shards, where no shard has more than a few hundred inputs. We left it: a job's
parts stop growing in number at 8,192 to 16,384, and at the target a part is larger than a chunk, so nothing is cut. The next thing to try
is to size a shard's joins by the number of its inputs too.

## Why a mistake here cannot pass

`Judge.decide` compares the digest of the scanned files with the listing's, and the digest of the joined rows with the scans'. A part that
is left out or counted twice therefore ends in REFUSED. [Five such bugs were planted](simulation.md#large-seeds), and none gave a wrong verdict.
