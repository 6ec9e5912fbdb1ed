# Findings, copies and backups

Each of these was a documented limit of 0.4.0, and each test failed before its fix.

## A finding counts at once, in every job

A scan now calls the leader when it meets a bad file, once for each kind of fault, and compares each file's SHA-256 with the earlier
reading as it goes. Adding the finding to the heartbeat would have left a window of a second. What remains is one request and one commit.

Another job whose archive has the file forgets its scans of that chunk and then gets a doubt, so its next `verify` reads only those
files. Both commands existed, so the ledger's format is unchanged. Having it read its whole archive again was simpler, but one denied
request would have cost petabytes. Faults that depend on the job file, such as `columns-differ`, are not passed on, for the same reason.

The first list of faults to pass on lacked "not a Parquet file". Letting the random operator rot files that several jobs share showed
that in 17 of 3,000 seeds.

A file can also rot into other valid rows, which is no fault to a job that has no earlier checksum of it. Passing on what the review of
its own verdicts found (see the commit "Pass every kind of rot on to other jobs") still missed a job's first read, in 1 of 20,000 seeds. So each round now
holds its checksums against those of the other jobs over that folder, once it has read the archive, and the review's part is gone. If it
is the reporting job that misread the file, the other reads that chunk again after each of its rounds.

Not covered: the same file under another path, such as a bind mount.

## A copy of the archive

Treating every job with a similar key as the same table would refuse all extra keys of unrelated data, such as a second region with the
same schema. So the evidence is content: an archive that has the bytes of any file in the other job's released manifests is the same
archive. If those manifests are lost, it is assumed to be. A source that has all released files, under any path, still gets its list.

**A copy in which every file was rewritten is not recognized.** Its released keys are listed, with "keep", while the original archive
still holds files. Telling that apart needs the keys, which only the other job's archive has.

The hunt also found that `altered` carried no "keep" when another job had released the row from another archive (1 of 10,000 seeds). It
does now. A list that already stands is voided when the other job releases. That would change how 0.4.0's entries replay, so it holds only
for a list of today's reader, and every list of 0.4.0 is made again by the next `verify`. A restored ledger gives the same advice, since it may lack the release.

## A renamed source

A byte-for-byte copy of a source is a good archive, so content cannot decide here. A local version holds the inode and the change time,
which renaming a folder keeps. A file with a released version and one link is that file. A hard link stays legal, and so does moving
released files into their release's own archive, which is a repair. Renaming the file itself changes its version, and is not noticed.

## A state from a backup

| Mark | Fails on |
|---|---|
| The folder's inode | `rsync` or `cp` over the folder, and a reused inode number |
| A file's change time | `chown -R`, which would count as a restore |
| **A file that holds its own inode and time of creation, made anew at each open and close** | A rollback of the whole file system, and a backup without a mark |

A copy gets the same entry as `--recover`. Only marking it as restored would have kept certificates through a move to another machine,
but a backup can also lack a void, or an audit's finding. On a file system whose inode numbers do not last, every command would void.

## Releases of 0.3.0

0.4.0 read a whole job as 0.3.0 did once it had such a release, and still could not serve two column orders. Giving each shard its own
reading would have needed several scanners for one file, and would have changed how releases replay. Now every scan reads as today. If
a release of that time has the right count but another digest, its shard's files are read once more under its own terms, and only then
is it a loss. The result is kept.

0.3.0 stored only a hash of the column order, so the ledger still has to see that order in a job file once. A release whose *key*
column took Hive's NULL folder as text is refused, as a NULL key, and not audited.
