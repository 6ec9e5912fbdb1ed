# How long owed rows are kept

## The problem

Reading the gate showed three ways in which rows that were owed for years could be left with a copy that lasts for days. None had a test.

1. Condition 4 let a copy go because the rows were proved at their home, although a lifecycle rule was about to delete that home. The advice for repairs believed the same proof.
2. A faithful migration released a home into an archive with an earlier `keptUntil`, and the obligations moved along.
3. An audit asked about a list of files as a whole, so one file without an answer turned every known date into a warning.

## The rule

Owed rows count as kept somewhere only if they are kept there for as long as they are owed.

| Option | Why it lost, or won |
|---|---|
| Only stop the move of the home | The release would still delete the old home. Nor is a moved archive known to be a home at all. |
| Refuse every job whose `keptUntil` is earlier than some obligation's | Tables with different periods could not share a cluster. |
| Believe the home's last audit | A rule can be added at any time, and audits are optional. |
| **Treat a shorter period like an uncompared column, and ask the home's store with each proof** | It reuses the four conditions. Such a job passes as another table, or while the rows last at their home, or by a waiver. |

A home whose store does not tell, or is not known to show every lifetime, keeps nothing. That is the gate's rule for its own archive. The question costs what it costs there: nothing but the manifest
on Amazon without a matching rule, and otherwise one HEAD for each file with owed rows.

## Whose day counts

| Option | What happened |
|---|---|
| The later of the recorded day and the job's present one, with no way out | A tester adopted a retention policy as the audit advised, and every later monthly job was refused for good. |
| The job's present day | One edit of a job file, with no reason and no record, made an audit pass an archive that would expire years before the day in its certificates. |
| A full `retire` as the way out | It stops the audits of rows that are still owed for years. |
| **The later of the two days, and an act that shortens the recorded one** | `retire --kept-until` leaves the obligations open. The day lies in the act, so a restore's union needs no new rule: the earliest day counts. |

An audit holds all files of a shard to the longest of its open obligations, since the store is asked by shard. That can refuse a top-up's short-lived file beside older ones that last. It never passes too much.

## What else the tester found

- A proof by unchanged files ignored their paths. So a file that had moved into another value's folder still proved its rows, one object stood in for a deleted one with the same ETag, and the store was asked about
  the old path. The path now counts, and a renamed file is read.
- A home on a `tmpfs` counted as lasting.

## What a certificate asks

`certificate` first asked nothing about its own archive's expiry, although it records an obligation that the next audit would fail. Now a date that the store gives stops it, and so does a `keptUntil` that has passed.
It still needs no *evidence* that there is no date: neither the assumption `visible-expiry`, nor the right to read the rules, nor a synced disk. Only `check` and `release` need that, as they always have, so a trial on any
store still gets its certificates. It asks once where they ask three times, as with its listing.

## How a store is asked

Before a deletion, `check` and `release` read the bucket's lifecycle rules, and send a HEAD for each archive file that holds the shard's rows. The earliest date counts, whether
a rule or the file gives it, because a changed rule takes minutes to reach every answer. Only a file's date that comes from a rule for old versions is ignored, since Ceph
announces those for current files too. Any expiry refuses with `archive-expires`, unless it lies on or after `archive.keptUntil`. A rule that is added later is found by an audit.

Amazon is asked only about the files that a rule may cover, and its HEADs suffice if the rules may not be read. Any other store must show its rules, unless it answers that it has no such feature.
If a rule selects by tags, that store must also allow `s3:GetObjectTagging`.

A local archive is refused if any of it lies on FUSE, or in memory as on a `tmpfs`. So is one on an overlay that is `volatile`, or that has a layer in memory
which this process can see.

SeaweedFS also rounds a rule of over 255 days down, and cannot count one of over 24,855 days. Unless a proxy hides the server's name, the gate allows for all of this but a rule that was replaced.
