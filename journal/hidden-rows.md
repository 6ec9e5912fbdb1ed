# Confirming that a row is absent

## The problem

0.4.0 documented a false VERIFIED. In a file with no checksum, one wrong bit moves a row out of the range, or to another shard where the
path names none. The key is listed as `extra` or `missing`, the operator repairs that, and the kept scan now agrees with the repair.
The real 0.4.0 does it on request: `src/test/resources/format-3-0.4.0` holds such a list.

## Which reads can hide a row

A misread row that stays in its shard and range is itself an offender there. The drill-down reads it again, and contradicts the scan.
Only two kinds escape:

| The row moved | Where it could be | What is read again |
|---|---|---|
| Out of the range | A file with rows outside it: in the source for `extra`, in the archive for `missing` | Its range column, unless its path names another shard |
| To another shard | An archive file with rows of a shard whose difference is not explained in full | Its shard column |

The second line rests on the moved row being an offender in its new shard. If that shard's sides are equal, or its list is exact, it has
no such row. So a job that lists all its damage reads nothing more, and neither does one without a range whose path names the shard.
The same confirmation precedes a source's refusal for too few rows, and "the archive has no copy" of a misplaced row.

## Options

| Option | Outcome |
|---|---|
| Read every suspect file whole | A second read of a side for each truncated list. Not built. |
| Keep a CRC of the deciding column chunks in each scan | Built, and passed the same tests. It needed a new field in the scan's record, and was dropped before it landed, when scans began to keep a CRC for each block. |
| Decode the key columns through the second read's filter | No new reader code, but keys are much of a narrow table. Not built. |
| **Fetch the footer and the deciding chunks against the block CRCs, and decode nothing** | Chosen |

The benchmark's `audit` table at scale 0.4 is the bad case: its path names no shard, and all 16 lists are truncated. It read 1.042 times
its stored bytes, drill-down included (one run, by the `bytesRead` counter; not timed). A remote file of up to 8 MB is fetched whole,
and a store's checksum does not spare a file, since scans do not record whether there was one.

## Earlier verdicts

0.4.0's scans are not reused, and its verdicts are reviewed if the job has a range or a path without the shard. Raising `Decision.READER`
for that **dropped 0.4.0's releases on replay**: the ledger's own release rule asked whether the verdict needed a review, and now it did.
Only the fixture from the real build showed it. A rule that replay runs must never depend on a constant that rises.

## The random operator

It now makes these wrong reads at any time, and has a new invariant: a row that an untruncated list calls absent is absent. With the
confirmation and the search for copies switched off, 20 of 2,000 seeds failed, and six of the first eight were of this kind.

Of seeds 0 to 24,999, 15 ended as the first case below describes, and one more was its form with wrong advice. The rest pass.

## What remains

- **A wrong bit that hides the very row that offends,** such as a real duplicate moved out of the range. Only reading everything twice
  could tell. The random operator ends such a run and counts it, unless a list has called that row absent. A source file that seems
  to have a row outside the range is not printed for deletion.
  One form of this still gives wrong advice (seed 23,998): a row lies in another value's folder, and is misread as that very value or out of the range.
  It is `missing` in its own shard, and adding it leaves a hidden duplicate. After a misread value, the other shard has an extra key, and
  its drill-down corrects the scan. Covering it would read every file of every unverified shard for one missing key, so the model was narrowed instead.
- **A truncated list** may name a key whose row was misread as another key of the same shard, and leave that one out. The advice is
  then wrong, but the source still has the row, and the shard cannot pass until the file is read again. The cure would read all key
  columns of every truncated shard.
