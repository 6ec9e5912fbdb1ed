# How far an act or a cover reaches

A second round of careless-operator tests, by a model that had not written the rules, found six faults in the gate and the audit. Three more were known.
Most have one cause: a record reached further than the facts behind it.

| Fault | How it showed | Rule now |
|---|---|---|
| A waiver outlived `withdraw`. | A job waived a column while nothing was owed, and withdrew. Another job then released into the uncovered folder. The first job's release printed the only copy of that column, with no act that named it. | A withdrawal ends the waiver of its certificate. |
| A retirement silenced its shard for good. | A new export was VERIFIED, deleted without the gate, and lost in the archive. The audit said `retired`, and exited with 0. | An act answers for no other rows that are VERIFIED after it. |
| A cover took in the whole manifest. | One month of a shared archive was moved to cold storage under a range. Every other month's files counted as about to be deleted, and no act uncovers a release. | A cover takes in the files that a release can print. |
| One column of a job stood for two owed ones. | `names: {credit: [credit, debit]}` met condition 1 for both. | A column that reads two owed ones keeps neither. |
| An absent optional column switched off the test for a folder's column. | The test asked that *every* absent column be a folder's. | Columns that files may lack do not count against it. |
| A file's column `d` was taken for the owed column in the folders `d={day}`. | The source had `uncompared: [d=]`, and was released. | A folder's name counts only if the home's files have no other column of that name. |
| `forget` dropped a restore's blanks. | Reading the code against the design | A blank is an open obligation there too. |
| `forget` believed a replica about a certificate that names no place. | A script with two S3 servers | Only the certified place, or a local file's version, shows that the files are there. |
| A bundle's job was unsigned. | An edited `archivePath` pointed the audit at a copy. | Export format 6 signs the job's text beside the obligations. |

## Options that lost

**A waiver could hold only for the obligations that it names.** That is tighter, but every later release of another table would stop a wave that was already waived. The design says
"while this verdict stands", and a covered folder cannot become a home, so only the withdrawal needed a rule.

**A retirement could be compared with the last VERIFIED by digest.** The ledger keeps that digest only while all of a shard's VERIFIEDs have had the same rows. A shard that was released twice
would have stayed `unaccounted` after its retirement, with no way out. Times would have rested on two leaders' clocks. So each VERIFIED stores how many obligations had been ended before it, not counting
those for its own rows. The number is 0 in older ledgers, which therefore read as before.

**Files with rows on both sides of the range could stay covered.** That would protect an operator who deletes rows from such a file by hand. But the file at a month's boundary would
block the next month for good, and the manual lets only printed files go. Four searches use covers, and we first mended one, by reading. A test found the second, and the tester the other two.
The search for a second mount of the source still looks at every file, since a database's rows may go even where no file does.

**The bundle's signature could cover a hash of the job.** A later version that adds a field would write the job otherwise, and the hash would fail. The signed text is parsed and compared instead.
A bundle of format 5 or earlier cannot be signed afterwards.

## What it costs

In a restored ledger every new job starts with blanks, so a trial that never verified needs one `withdraw` before `forget`. Nothing tells it from a job whose releases the restore lost.

## The fault runs

The checker now holds each status against the gates and withdrawals before it, and four planted faults show that it notices. Two of its own rules were wrong:

- It called a void needless if the job's own files had not changed. A list that lets archive rows go is also void when another archive loses rows that its advice counted on. The excuse is given only
  to such a list, and only if another job's archive was written in its time. An independent reader showed that this excused 12 of 12 such voids, where 4 needed it. So the history must also give that cause.
- It took any mark for a valid one before it cut off a node. A mark that lands after a wipe has no anchor, and the cluster then rightly waits. It now waits for anchored marks.

Our first run with withdrawals reported a VERIFIED beside a deleted source file. That was the workload's fault: a new first certificate made it release a shard that it goes on to damage as unreleased.
