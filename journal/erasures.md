# Erasures

## The problem

A released archive could never change. Tried as a user would, one privacy request or one expired month failed a job's audits for good. The manual's way round that, a job of another name, then passed
500 rows that were really lost. `retire` was no answer either, since it gives up a whole shard to excuse ten rows.

A digest is a sum, so the hashes of the rows that will go can be subtracted from it. The result, a *remainder*, is stored as an heir. Every reader of obligations already follows heirs, so the gate, the
advice, audits and bundles needed no rule for a finished erasure. All the work lies in the time while one is open.

## Finding the rows

| Option | Why it lost or won |
|---|---|
| Hash the archive again without the selected rows | One full read for each request, and another for each audit while it is open. |
| Keep a digest for each file and tenant | It serves only erasures by tenant. |
| **Sum up only the selected rows, and subtract them from a sum that is known** | Chosen. The same task gives the remainder, the proof of a half-finished erasure, `rowsLeft`, and the remainder's tally. |

A file is skipped by its path, and a row group by its statistics. The rest is read for the selector's columns alone, and only a file with a row that changes is read for hashes. Statistics count only
where the conversion keeps their order: the bounds of numbers stored as text say nothing, and calendars reorder some early instants. Wrong statistics can only leave a row owed.

A redacted row is hashed by the ordinary scanner, from a batch in which some columns are constant. Rows are grouped by the set of erasures that select them, and each group is read apart. That costs a pass
for each group, but no second code hashes rows, and no vector mixes stored values with constants.

**Unchanged files prove a record, but are no pick.** A home's node may list files with other rows too, so subtracting within it could take rows that the record never had. A top-up on that base would then
pass a row that the archive lacks. `ErasedRows` therefore finds every record by its digest, which costs no read for one that has all the rows of its shard.

**Each job that shares the archive is examined in its own session.** Only its own scans know which files have changed under its terms. Reading for the others from the erasing job's session would cost a
full read for each of 36 monthly jobs. That way is kept for obligations whose job is gone or names another archive. One fenced entry records the remainders of all.

## Where the design was mended

| Case | By the design | Now |
|---|---|---|
| A mistaken erasure stays open while daily ones are carried out, and is then withdrawn | Every later remainder falls with it, so the audit fails for rows that were rightly erased. | A remainder remembers what each open erasure took, and the withdrawal adds that back. This is skipped where a later erasure changed a redaction's rows again, since the sum would hold a negative row. |
| A top-up during an erasure | Its verdict has the digest without the selected rows, so after a withdrawal no digest fits the archive. | It has the digest of the rows that are there, and gets a remainder like any other. Its base is still the remainder. |
| A released source passes the gate again after an erasure | The new obligation would owe the erased rows. | It shares the heirs of the release that has the same files and digest. |
| The certificate of such a verdict | It claimed every source key. | It excepts erased rows, under the type `v3`. |
| A year of acts | Each names its obligations, and stays in the ledger. | At most 31 closed ones stay. Older ones move to a chain of volumes in the evidence, which bundles carry. |
| `damaged[]` | It is part of the audit's report, which lies in the ledger. | It names tenants, so it lies in the evidence, and the report has its name. |
| Scratch loses a selector | Not covered | It selects nothing, and the erasure closes when the digests fit. The same `erase` may stand in for it. |
| `--gone --match` without a tally | Not covered | It is refused as `tally-needed`. |

Proofs apply all open erasures in one read, and not each record's own set, which would cost a read for each shard. For deletions that is only another pick. A redaction could make a damaged value look like
an owed NULL, so `OpenErasures.allow` then requires that the record rests on it.

While an erasure is open, a record before it keeps the files of its last proof. Otherwise files that hold only the remainder would prove it after a withdrawal, merely by being unchanged.

## An erasure follows its rows

An erasure first applied to whatever lay at its path. After a move, the next archive there passed the loss of the selected rows. A copy, or a job that began at the new path, got no remainder and failed once the rows went.

| Option | Why it lost or won |
|---|---|
| Leave the path once the erasing job has | It was built first. It is wrong until that job is verified at the new path. |
| Name the archive by its folder's inode, or by its files' checksums | S3 has no inode, and carrying an erasure out rewrites the files. |
| Reach any archive in which an obligation of the erasure is proved | It would reach a second archive of the same export, such as one under a legal hold. |
| The same, but elsewhere only once the rows are not proved at their home (`303c1163`) | A tester unmounted the home, or lost one row in it, or erased all of it. Each time the second archive got remainders for good, and its audit passed a loss. |
| **Reach only the recorded home, while the rows are proved there** | Chosen, as `ErasureReach`. Only the operator can tell a move from a second copy beside a failed mount, and does so by verifying the job at its new path. |

A job keeps an erasure from its first remainder on, and proofs use only the erasures that their job keeps. A new job that spells out another folder of the home was reached at first, and so was one whose source only had its top folder above the home. A tester made each an unrelated table, whose audit then passed a loss.

### No exception for copies

For a while a second rule stood beside that one: a job whose *source* was the home was reached at its gate. Nothing but paths could say whether a source is an archive, and each guess failed in turn.

| Guess | What a tester then did |
|---|---|
| The two top folders overlap | Exported another table beside the archive, below a common folder. |
| A shard's own source folder overlaps the archive's top folder, and is not skipped | Put another table beside a spelled-out `table=a` folder. |
| The same, unless the pattern spells out a folder (`74c7fc02`) | Exported another table into a new folder below the archive's top. |

Each time the other table's audit passed the loss of the selected tenant. A fourth guess, matching the source against the archive's pattern, was not built, and the rule was deleted instead.
A release already moves a home when the owed rows are *proved* in the new archive. The gate now only counts the moves that it is about to record, so the one rule covers a migration, and only digests carry an erasure.
Writing the test for that showed that a home also moved to a second archive whose export merely lay beside it. Asking whether the released files' paths may lie in the home was not enough: a tester put the export into a folder that the archive skips.
A home now moves only if its rows are also *no longer proved there* without that source. That costs no read when the whole home is released. The next tester gave the export the home's own top folder, `_export-{shard}/`, so a source that lies wholly in skipped folders is also left out beforehand.

The price is that a copy of only some rows, or one that has only a certificate, owes the selected rows until `erase` is repeated there. That is what the design says, and it errs toward an alarm.
The random operator's model had the same exception, and has lost it too.

### Two archives below one top folder

The same tester showed that the announcement itself still went by the top folder, and so took `table=b` with `table=a`, and a `_hold/` with its `_live/`. Reaching only the files that the erasing job sees would have closed that, but then a request would need one `erase` for each of 36 monthly jobs, against the design.
So two jobs that each see files which the other does not share an erasure only if they are waves: they have the same key, and ranges without a common row (`Scopes.areSeparateArchives`).
Two tables with the same key, in sibling folders, whose jobs happen to cover different months still pass for waves. Only the words in their folders' names tell them from two months.

**This rule was still a guess from patterns, and a further tester showed that it errs both ways.** Two copies that both have months 1 and 2 share an erasure, since the first's month 1 and the second's month 2 look like waves. After two tables have been migrated into sibling folders, `erase` is refused under both,
or takes the other's old job if their rows are equal. And `year=1/month=1/` and `year=1/month={*}/` count as separate, although they read the same files, which the rule by top folder had got right. 
The operator now [names the jobs of an erasure](jobs-of-an-erasure.md), and the rule is gone.

### One state for all jobs

Closing at first ended an erasure for all jobs on one job's look, which left a half-erased `month=` folder without its selector. Then each job closed by itself (`74c7fc02`). A tester finished one month and withdrew the erasure: that exited with 0, and the month went on passing without its rows.

| Option | Why it lost or won |
|---|---|
| Refuse the withdrawal once any job has closed | A mistaken erasure that is half carried out is just the one that must be withdrawn, or the other half stays unprotected. |
| Say which jobs the withdrawal missed | A warning, and those jobs would call the restored rows surplus. |
| Look at all other jobs whenever one is done | It needs no stored field, but lists their folders on every run, and takes one job's turn from within another's. |
| **Each job notes that it has finished, and the last closes it for all** | Chosen, in ledger format 9. A job whose rows come back takes its note back. |

A restore can still split the state, since a job that is restored alone closes the erasure before the others return. `withdraw` refuses such an erasure, and does not take back a part of it.

A finished job's audit shows the erasure with `rowsLeft: 0` until then. A job that is never looked at again holds it open, until it is audited or forgotten; every `erase` looks at all jobs of its archive, so daily erasures do not pile up.

## Rows that come back

An heir never ends an obligation, so the obligation's own digest still accounted for a whole shard after its erasure had closed. So did the digest of a top-up with rows that an erasure had hidden.
`SurplusRule` treats both alike: such a record still proves that nothing is lost, but is no whole shard, no base, and no parent of a remainder. Marking its remainders instead lost, since a wider erasure would have inherited the mark.

## Withdrawals

A remainder knew what each erasure had taken *after the earlier ones*. So a withdrawal added back rows that a later erasure had selected too. It now keeps a digest for each set of erasures that share rows.
Withdrawing one leaves its shared rows to the others, and closing one drops them. Redactions fit in by inclusion and exclusion.

- **Correcting only each erasure's own digest** lost. Withdrawing both of two would then have passed the loss of their common rows.
- **A remainder for every subset of the open erasures** lost, since privacy requests come in dozens.
- A part is split only if the archive still gives exactly its digest. Otherwise a late row could be subtracted, and a top-up would pass without it. So an erasure that is half done keeps its rows. Late rows are left out by the files or keys of the last few proofs.

A top-up's remainder takes those digests from its base and its later rows, never from the archive. So a half-done erasure and a hidden surplus row both drop out. An accepted loss measures them in the archive, or keeps those of its tally's record.

A verdict during an erasure is first an heir of the remainder, which a withdrawal drops. So a whole export is also searched for the rows before the erasure, and a top-up gets an heir with what its base's erasures took.
Making the top-up's remainder an heir of its base was not built: it would count as superseding that base, which would then be pruned.

## Tallies

An audit that lacks a tally has its scans sum up by tenant too, so the archive is still read once. Ordinary scans do not, since they are the main job. An audit that finds damage reads the damaged shards'
files again. Sums are secret and the evidence is not, so a tally is encrypted under the hash key.

The price is that a loss before the first audit names no tenant. Tallies from the scans of `verify` would close that gap, if their cost in archives that mix tenants proves small.

## A year of erasures

`DailyErasuresTest` erases a live archive's oldest rows every day. Once the history is full, the ledger's snapshot only swings with the acts that wait for their volume, and scratch stays at about ten files.
The suite runs 200 days, and `-Derasures.days=365` a year. A first run of that grew from 91 to 113 kB, because weekly audits take 50 weeks to fill a shard's 100 events.
With the history filled earlier, the snapshot stays within 5% of its peak around day 130 for the rest of the year.

## Wrong guesses

- The first version deleted each selector right after its erasure had opened, because the ledger still listed it for sweeping. Most tests passed all the same: an erasure that has not begun, or is finished, needs no selector.
- An audit during an open erasure built no tally. It counted the rows that would be left, and held them against the obligation that was still whole. Only a run by hand showed that.
- A selector's column that another job does not compare crashed the worker. The random operator found it.
- After an erasure, a new export's list called the erased keys `missing` without a word, and repairing by it brought the tenant back. Such lists now warn of that.
- Giving a top-up the digest of the rows that are there made it vouch for rows that the erasure had hidden from the comparison. After a withdrawal, a tester's audit passed a duplicate and an altered late row.
  Later rows are now compared as stored, all keys are joined, and such a digest accounts for no surplus row.
- An erasure applied to whatever lay at or below the path at which it was announced. A tester put another job's archive there, after a move and in a skipped folder, and its audit passed a loss.
  Requiring the same top folder mended only half of that.
- Rows that came back still passed where two records had the same rows, because only the one that gave the proof got a remainder. All twins now share it. The random operator found that.
- Repeats of one request that ran together each signed an act of their own under one id.

## Not built

Footers are fetched one after the other within a task, which is slow on S3 for a selector that no path narrows. A table's own file statistics are not used.
