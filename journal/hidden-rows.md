# Confirming that a row is absent

Since 0.6.0, [every scanned byte is confirmed](confirmed-reads.md), which replaces the confirming reads described here.

## The problem

0.4.0 documented a false VERIFIED. In a file with no checksum, one wrong bit moves a row out of the range, or to another shard where the
path names none. The key is listed as `extra` or `missing`, the operator repairs that, and the kept scan now agrees with the repair.
The real 0.4.0 does it on request: `src/test/resources/format-3-0.4.0` holds such a list.

## Which reads can hide a row

A misread row is itself an offender under its wrong key. A drill-down that explains its shard in full reads it again, and contradicts the
scan. These escape:

| The row moved | Where it could be | What is read again |
|---|---|---|
| Out of the range | A file with rows outside it: in the source for `extra`, in the archive for `missing` | Its range column |
| To another shard | An archive file with rows of a shard whose difference is not explained in full | Its shard column |
| To another key of a shard whose list is truncated | That shard's files: in the source for `extra`, in the archive for `missing` | Their key columns |

If a shard's sides are equal, or its list is exact, it has no such row. So a job without a range that lists all its damage reads nothing more.
The same confirmation precedes a source's refusal for too few rows, and "the archive has no copy" of a misplaced row.

## Options

| Option | Outcome |
|---|---|
| Read every suspect file whole | A second read of a side for each truncated list. Not built. |
| Keep a CRC of the deciding column chunks in each scan | Built, and passed the same tests. It needed a new field in the scan's record, and was dropped before it landed, when scans began to keep a CRC for each block. |
| Decode the key columns through the second read's filter | No new reader code, but keys are much of a narrow table. Not built. |
| **Fetch the footer and the deciding chunks against the block CRCs, and decode nothing** | Chosen |

The first version let a file's path rule it out, and left keys alone. Both were wrong, and [a review](replaced-fault-tests-0.5.md) mended
them: the hidden row may be misplaced, so a path proves nothing.

The benchmark's `audit` table at scale 0.4 is the bad case: its path names no shard, and all 16 lists are truncated. It read 1.04 times
its stored bytes with the first version and 1.12 with this one, drill-down included. `pages` (1.16 and 1.14) and `readings` (1.12) have
truncated lists too, and showed no cost; `small`, `invoices` and `wide-time` have none, and read the same. Each is one run, by the `bytesRead`
counter, and none was timed.

A `missing` key in a run of a few shards has the shard column of all the others' files read. That result is kept for later waves.
A remote file of up to 8 MB is fetched whole for this, which can double the reads of an archive of small files. So a scan records whether a file
matched the store's own checksum, and such a file is not confirmed. For the others, it would spare most to record that a file lacks the column, or that its
statistics allow only one value. That is not built.

## Earlier verdicts

0.4.0's scans are not reused, and its verdicts are reviewed if the job has a range or a path without the shard. Raising `Decision.READER`
for that **dropped 0.4.0's releases on replay**: the ledger's own release rule asked whether the verdict needed a review, and now it did.
Only the fixture from the real build showed it. A rule that replay runs must never depend on a constant that rises.

## The random operator

It now makes these wrong reads at any time, and has a new invariant: a row that an untruncated list calls absent is absent. With the
confirmation and the search for copies switched off, 20 of 2,000 seeds failed, and six of the first eight were of this kind.

With the first version, 15 of seeds 0 to 24,999 ended as described below, and seed 23,998 gave wrong advice. With this one, 6 of seeds 20,000 to 24,999
end so, and the rest pass.

## What remains

**A wrong bit that hides the very row that offends,** such as a real duplicate moved out of the range. The shard then looks clean, so only reading a clean job
twice could tell. The random operator ends such a run and counts it, but only if the pass is right in every respect for the rows as they were read.
A source file that seems to have a row outside the range is not printed for deletion.
