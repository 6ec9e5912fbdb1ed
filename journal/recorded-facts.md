# A permission rests on recorded facts

Written for 0.9.0.

Four wrong answers of 0.8.0 had one cause. The code inferred something from the present state, and an unusual order of events gave the same
state without the fact. Now each fact is stored when it is known, and an absent one permits nothing. The fifth of the kind has
[its own entry](deleting-the-very-files.md).

## Which reader has passed a release's files

0.7.0 could release an export beside a staging folder. 0.8.0 held such a folder against a release unless the last verdict was a clean one of today's
reader. But a source that is not mounted gets that verdict too, and once it was back the gate printed its files.

A release now has a `reading`: the reader, and how many released data files were there. The gate gives it to each new release. If a release has none,
or an earlier reader's, or the source now has more files, its verdict is judged again and the gate answers `verify-again`.

- The first plan stored only the reader. A source that is only partly there would then count as read, so I added the count.
- The first plan also stored it while the files were read. That is too early: a crash before the verdict's review would leave an old verdict that nothing
  judges again. It is therefore a command of its own, after the verdicts, and a crash only repeats the reading.
- A tester (a model) showed that the count is no identity. If one part of an earlier version's release is read and deleted, and a part with no more files then appears, that counts as read too.
  The cure is to record a partial reading's listing, which the ledger does not keep for a released source. It is a known issue.
- Raising the reader's version would have read every archive again, and the next absent source would have brought the bug back.

## A lost top-up's verdict

A build between 0.7.0 and 0.8.0 could give a shard whose top-up was lost a verdict about its earlier source, and that verdict outlasted the upgrade.
The plan was to void every verdict of a shard with an acceptance. I guessed that this was needless, since every release from before the upgrade
lacks a reading and so is judged again. A state that the old build had made proved me wrong: the review took the released source from the very verdict that it was to
test. While a release is unread, the review now starts from that release's own source, and voids a verdict about an earlier one. That was still not enough if the wrong
verdict had passed the gate, because its obligation came after the last release and lent that source again. So the files of an earlier obligation are never lent. Sound verdicts and their certificates stand.

## A renamed source in a home

Once the work store had lost its manifests, a source that was renamed to a moved archive's folder passed if some of its files had been rewritten.
Older files of unknown origin were refused only outside a home.

Refusing them in a home too would fail every sound archive that was partly compacted before a wipe. Recording the home's folder instead would refuse a home
that was restored from a backup. So each obligation records the inode and birth time of its local source folder, for one task a gate. Without
the manifest, no file below that folder counts as an archive file, unless it is later than the verdict. A source folder that holds the archive is not recorded.

Files or inner folders that are moved into a home one by one after a wipe still pass. So does the source of an obligation from before this change, or on a
file system without birth times. With what the ledger keeps, these equal a sound home that was partly compacted before the wipe: some files are later than the verdict, and nothing
says where the older ones came from. Only a record of each file or inner folder would tell, and that is the manifest which was wiped.

## A backup that became the archive

Any edit of `archive.path` counted as a move. After one `verify` of a backup, where `audit` was meant, `audit --all` read only the backup.

Asking for `--moved` at every edit is simpler, but it would stop the ordinary `mv`, after which there is nothing to confuse. Refusing during the run is too late, since
the ledger has the edit by then. So before the edit a worker looks for one file in each home that the job would leave. It looks at the homes, and not at the job's
last path, or a mistyped path in between would open the way. If it finds a file or cannot list, `verify` needs `--moved`. The history shows every such edit as `MOVED`.

At first the guard compared only paths. It now [compares places too](bugs/unmounted-home-looks-vacated.md).
