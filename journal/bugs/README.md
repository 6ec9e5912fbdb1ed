# Notes on bugs

`python3 tools/journal/bug_index.py` writes this index. A note stands under the package of the first test that it names.
Notes are not rewritten, so **left open** tells how the bug stood then. The [known issues](../../README.md#known-issues) are those of today.

## `certificate`

- [A public key without any bits crashed the command](empty-public-key-crashes.md)

## `cli`

- [Advice ended in deleting lost rows that had been put back](advice-deletes-lost-rows-that-are-back.md)
- [A half-deleted shard was told to finish the deletion although the archive had lost rows](advice-finishes-deletion-of-the-last-copy.md)
- [An archive on a tmpfs was released](archive-in-memory-released.md)
- [Numbers in an array's text were rounded to doubles](array-text-rounded.md)
- [An audit said of a released shard that it had no release](audit-denies-existing-release.md)
- [After one job's restore, `audit --all` refused another without a cause](audit-fails-job-that-owes-nothing.md)
- [An audit did not see shards that were added since the bundle](audit-ignores-shards-added-since-bundle.md)
- [An audit reported an old MISMATCH about a late source file](audit-reports-stale-source-verdict.md)
- [An audit uses the kept map](audit-uses-kept-map.md)
- [`BASH_ENV` could undo the launcher's locale](bash-env-undoes-locale.md)
- [The release archive lost the text of Bouncy Castle's licence](bouncy-castle-licence-left-out.md)
- [The audit of a bundle passed on an abandoned copy](bundle-audit-missed-move.md)
- [A bundle knew nothing of a shard that was only checked](bundle-audit-passes-checked-shard.md) (**left open**)
- [`cancel` did not reach an audit of a moved archive](cancel-misses-moved-audit.md)
- [The manual let a passed `check` delete files with rows outside the range](check-permits-rows-outside-range.md)
- [A checkpoint did not recognise a job that an older bundle had restored](checkpoint-misses-bundle-of-0.8.md)
- [Checkpoints miss a ledger at another place, and a lost void after further writes](checkpoints-guard-one-place.md)
- [Checkpoints lost track of a job's older bundles](checkpoints-lost-track-of-bundles.md)
- [A closed list stayed behind when its archive was migrated](closed-list-stays-behind-migration.md)
- [An archive partitioned by a column named `shard` could not be described](column-named-shard.md)
- [Of two bundles with one name, one was lost](concurrent-bundles-overwrite.md)
- [A key with a control character stopped the deletion of its batch](control-character-stops-deletion.md)
- [Three reasons for refusing CSV quoted a row, or gave advice that could not work](csv-reasons-mislead.md)
- [An export that died before its first file passed](dead-batch-without-files.md)
- [The licensed DELETE named the job's column, not the database's](delete-condition-names-wrong-column.md)
- [`delete-released` deleted a mirror's files](delete-released-follows-other-settings.md) (**left open**)
- [`delete-released LIST --dry-run` deleted the files](delete-released-ignores-its-options.md)
- [The guarded deletion misjudged SeaweedFS's versions](deletion-compares-times-as-text.md)
- [The guarded deletion took a passing error for a lasting one](deletion-misreads-passing-errors.md)
- [Doubts of 0.7.0 only warned, and stopped no other job's gate](doubted-rows-count-as-proved.md)
- [A job that dropped `unique: false` passed twins of owed rows](dropped-unique-setting-frees-twins.md)
- [Sound states of the formats 8 to 11 had a shard refused](earlier-erasure-doubted.md) (**left open**)
- [An interrupt in a command's first moments was lost](early-interrupt-is-lost.md)
- [An export that died before the first file of a batch passed](empty-batch-passes.md)
- [`delete-released` took an object that was written again with equal bytes](equal-object-written-again-is-deleted.md)
- [`erase` on a live archive failed for good after a loss of the scratch](erase-stuck-after-scratch-loss.md)
- [An erasure before any gate could not be backed up](erasure-before-gate-had-no-backup.md)
- [An erasure made a verified late twin owed, and its top-up was refused for good](erasure-owes-unreleased-late-row.md)
- [An erasure selected another field in a job that named headerless CSV differently](erasure-selects-another-field-of-headerless-csv.md)
- [An erasure took another job's field for the value of a folder](erasure-takes-a-field-for-a-folder.md)
- [The walk-through's pipeline aborted once as it ended](example-pipeline-aborts-at-exit.md)
- [`explain` failed beside a row outside the range](explain-fails-beside-wider-row.md)
- [`explain` counted a row outside the range among the copies of a key](explain-lists-copy-outside-range.md)
- [`explain` did not say to keep an altered row](explain-omits-keep.md)
- [`explain` called copies equal after reading some of them](explain-says-copies-equal.md)
- [`explain` would read a shard of any size on the client](explain-searches-without-bound.md)
- [`explain` states a repaired fault as present](explain-states-repaired-fault.md)
- [An export overwrote the only record of a forgotten release](export-overwrites-forgotten-release.md)
- [A `verify --release` that failed kept an earlier list of files to delete](failed-verify-keeps-earlier-list.md)
- [A second job's first `verify --shards` was refused as `work-store`](first-listing-lacks-twins-files.md)
- [A row outside the range hid in a folder inside it](folder-moves-rows-into-range.md)
- [`forget` ended an obligation without a record](forget-left-no-record.md)
- [A nearly full disk gave a bundle that could not be restored](full-disk-gave-empty-bundle.md)
- [A temporary folder that was full for a moment spoilt a node for good](full-tmp-spoils-node.md)
- [MariaDB's guard dropped the row of a prepared transaction](guard-drops-prepared-xa-row.md)
- [The guard passed on a demoted primary](guard-drops-through-demoted-primary.md)
- [MySQL's guard dropped a table that it had failed to lock](guard-goes-on-without-lock.md)
- [MySQL's guarded DROP missed the last digit of a DOUBLE](guard-misses-last-digit.md)
- [The guarded DROP missed a channel that was added after the release](guard-misses-later-channel.md)
- [On Galera, the guard dropped a row that another member had confirmed](guard-on-galera-drops-late-row.md)
- [The guarded deletion ran the lists of earlier releases](guarded-deletion-takes-old-lists.md)
- [MySQL's guarded DROP ignored the case of names](guarded-drop-ignores-case.md)
- [MySQL's guarded DROP took a new table of the same name](guarded-drop-takes-replaced-table.md)
- [An erasure that 0.7.0 repeated halfway, and then withdrew, only gave a warning](halfway-twin-only-warns.md)
- [A hidden folder concealed a graver fault of its file](hidden-path-conceals-graver-fault.md)
- [Owed rows moved onto the copy that another job owed](home-follows-onto-shared-copy.md)
- [A job that 0.3.0 had imported could not be bundled](imported-release-blocks-bundle.md)
- [`init` chose a lossy type for an array's text](init-array-drops-zeros.md)
- [`init` dropped a folder's label if many values were empty](init-drops-label-of-empty-value.md)
- [`init` gave two jobs one name](init-gives-two-jobs-one-name.md)
- [On a full disk, `init` and `credentials` left files that were in the way](init-leaves-cut-job-file.md)
- [`init` drafted `string` for a `bytea` column of CSV](init-misses-bytes-in-csv.md)
- [`init` took the archive's type for text of which it had sampled only NULLs](init-null-sample-takes-archive-type.md)
- [`init` took a row of only text for a header](init-takes-row-of-text-for-header.md)
- [`init` typed text as a bool, uuid or date on a sample alone](init-text-drafted-as-bool-uuid-date.md)
- [`init` drafts a type that loses what its sample does not show](init-unsampled-offset-lost.md)
- [`init` took version numbers for decimals](init-versions-as-decimal.md)
- [`inspect-evidence` failed genuine certificates beside an earlier export](inspect-fails-later-release.md)
- [`inspect-evidence` passed a bundle that had lost all its manifests](inspect-passes-bundle-without-manifests.md)
- [`inspect-evidence` passed a bundle that `restore` called damaged](inspect-passes-damaged-bundle.md)
- [The inspection passed a bundle with a misnamed file](inspection-passed-misnamed-entry.md)
- [An interrupted guarded deletion stopped all further releases](interrupted-deletion-strands-shard.md)
- [A JVM that could not start exited with 1, like a MISMATCH](jvm-start-exits-as-mismatch.md)
- [A killed `release > file` left half a path (K15)](k15-killed-release-leaves-half-a-path.md)
- [A decimal's bytes were read as text, and a float in a folder's name was rounded (K18 a, b)](k18-confirmed.md)
- [`status` exited 0 while an archive file could not be read](k21-status-passes-an-unreadable-archive.md)
- [A killed deletion went on](killed-deletion-goes-on.md)
- [The guarded deletion lost a local file that was written at the last moment](last-moment-write-on-a-disk.md) (**left open**)
- [`verify` and `audit` each waited for the other to end an erasure](late-twin-keeps-erasure-open.md)
- [A late version stayed hidden if its deletion had no answer](late-version-stays-hidden.md)
- [A later job of headerless CSV took another row for an erased one](later-csv-job-reads-list-by-name.md)
- [A later job's acceptance changed the erasing job's list](later-job-accepts-for-erasing-job.md)
- [A name in Latin-1 was called a symbolic link](latin1-name-is-called-a-link.md)
- [A tight limit on memory or open files ends the JVM with status 1](limits-exit-as-mismatch.md)
- [A list freed a row with the same key in another range](list-frees-same-key-in-next-range.md)
- [An audit went on passing where a list had freed too much](list-of-0-9-0-has-freed-too-much.md)
- [Lists were borrowed from the wrong archive, or too late](lists-borrowed-from-the-wrong-archive.md)
- [One lost page of a manifest stopped every later bundle](lost-page-blocks-all-bundles.md)
- [`map` wrote a tenant as another value](map-writes-another-value.md)
- [A saved scan went on ignoring a tenant that the map had gained](mapped-tenant-stays-ignored.md)
- [After a released top-up, an ignored acceptance left no doubt](mended-top-up-passes-loss-after-upgrade.md)
- [A folded list missed a row that was redacted and then deleted](merged-lists-miss-purged-row.md)
- [The guarded deletion took an overwritten file on MinIO](minio-ignores-guarded-deletion.md) (**left open**)
- [The repair of a `missing` key could overwrite another range's released row](missing-key-advice-overwrites-released-row.md)
- [A file without a key made evidence look forged](missing-key-looks-like-forgery.md)
- [A mistyped `release` left the earlier list and script in place](mistyped-release-keeps-old-list.md) (**left open**)
- [A URL in the wrong place was repeated with its password](mistyped-url-shows-password.md)
- [A twin passed on a certified row's copy once its tenant had another shard](moved-tenant-twin-needs-no-copy.md)
- [Two named jobs still selected different rows by a folder's name](named-jobs-select-different-rows.md)
- [A new job took the list of the table beside its own](new-job-takes-other-tables-list.md)
- [The text `Null` in a folder's name passed, though DuckDB reads it as NULL](null-folder-misleads-duckdb.md)
- [A key's source files crowded out its archive files](offender-files-crowded-out.md)
- [`offenders | head` worked on](offenders-works-on-without-a-reader.md)
- [The manual's offline script rejected a certificate of `unique: false`](offline-script-rejects-v4.md)
- [One absent certificate stopped the check of all shards](one-absent-certificate-stops-all-shards.md)
- [A process on one core takes more than 1 GB](one-core-exceeds-a-gigabyte.md)
- [An open deletion took a row that was only to be redacted](open-deletion-takes-redacted-row.md)
- [A job under `rule: origin` could release the last copy of another job's origins](origin-excuses-a-last-copy.md)
- [A full disk under `--out` exits with 3](out-full-disk-exit-3.md)
- [A file that was overwritten after its release was deleted](overwritten-file-deleted-by-name.md) (**left open**)
- [`plan` called a job unready once its first wave was deleted](plan-fails-after-deletion.md)
- [`release` printed a table's live file](pyiceberg-data-path-released.md)
- [A default was compared in place of a table's column](range-hides-case-variant.md)
- [A repeated release kept the identifier of a server that had restarted](receipt-keeps-old-server.md)
- [A redaction closed with its text still there](redaction-closes-with-its-text-left.md)
- [A redaction's list took an unselected row](redaction-list-takes-unselected-row.md)
- [A redaction moved rows out of another job's range](redaction-moves-rows-out-of-other-range.md)
- [An audit that read nothing called a sound list lost](refused-audit-calls-list-lost.md)
- [A JVM that did not start looked like a MISMATCH](refused-jvm-flags-exit-1.md) (**left open**)
- [Restoring the latest bundle did not end the refusal that asked for it](refused-restore-keeps-checkpoint-ahead.md)
- [`release` printed a file that a branch needed](release-breaks-imported-branch.md)
- [The release lacked the scripts that its manual runs](release-lacks-scripts.md)
- [A repeated release printed the files of a new table](repeated-release-prints-table-files.md)
- [The release and the guard each misjudged a replication group](replication-groups-are-misjudged.md)
- [A list without places deleted a mirror's files](respelt-source-loses-its-place.md)
- [`restore` took a damaged bundle in silence](restore-accepts-damaged-bundle.md)
- [A restore forgot a migration](restore-forgot-migration.md)
- [A restore undid a longer lifetime, a stolen key and a revocation](restore-undid-stricter-terms.md)
- [A rollback was blamed on an earlier drill](rollback-blamed-on-a-drill.md)
- [A second redaction looked like a return](second-redaction-looks-like-return.md)
- [The scratch named the selected tenants](selected-tenants-stay-in-scratch.md)
- [A folder `month=+1` counted as another month](signed-folder-hides-duplicates.md)
- [A source's folder `region=eu/` was ignored](source-folder-column-lost.md)
- [A source that was partitioned by a float of 32 bits or by bytes was refused](source-folder-spelling-refused.md)
- [A marker's name hid source rows](source-marker-hides-rows.md)
- [A source's folder `name=NULL` was read as text](source-null-folder-read-as-text.md)
- [A folder of the pattern filled an optional column](spelt-folder-fills-optional-column.md)
- [A refused shard kept its earlier list under `--out`](stale-list-after-refused-release.md)
- [A new certificate was saved beside an older one's receipt](stale-receipt-beside-new-certificate.md)
- [Spark read the folder `keep=7d` as 7.0](suffixed-folder-read-as-number.md)
- [Two tables below one top folder used each other's lists of erased rows](tables-in-one-top-folder-share-lists.md)
- [An audit of a job without shards ran out of memory](tally-of-every-key.md)
- [Engines guessed a folder's text to be a number](text-folder-read-as-number.md)
- [Late rows that were archived twice passed on their own earlier verdict](top-up-passes-doubled-late-rows.md)
- [After a restore, twins of a lost top-up passed on its copies](twins-of-a-lost-top-up-pass.md)
- [Late twins passed on the copy that another job owed](twins-pass-on-another-jobs-copy.md)
- [A job without a certificate released erased rows](uncertified-job-takes-erased-rows.md)
- [A checkpoint that could not be read was deleted](unreadable-checkpoint-was-dropped.md)
- [A job that was not restored lost its last copy](unrestored-job-lost-last-copy.md)
- [A stopped replica passed for a primary](unseen-replica-is-released.md)
- [An upgrade or a new column blocked a half-deleted table](upgrade-blocks-half-deleted-xml-table.md)
- [Archive rows were released in a folder that a column's value made hidden](value-folder-hidden.md)
- [A row in the wrong partition was dropped unread](whole-table-despite-pruned-rows.md)
- [A wiped work store blocks the bundle of a job with a map](wiped-map-blocks-bundle.md)
- [A work store's folder was readable by every user](work-store-folder-readable.md)

## `cli.client`

- [A client could wait for a run that a recovered ledger had forgotten](client-waits-for-forgotten-run.md) (**left open**)
- [A cluster refused to release many shards of a wide table](cluster-refuses-release-of-many-shards.md)

## `cluster`

- [A revoked control node voted again](authority-backup-revives-control.md)
- [A slow check failed behind a load balancer](balancer-breaks-slow-check.md)
- [A blank value in a request widened an act](blank-value-widens-an-act.md)
- [A credential whose folder had gone to its holder could not be revoked](cannot-revoke-handed-out.md)
- [A client and a cluster of different versions worked together](client-and-cluster-versions-mix.md)
- [A cluster refused a `--match` file within the limit](cluster-refuses-long-match-file.md)
- [`cluster up` waited for a revoked control node](cluster-up-waits-for-revoked-node.md)
- [Of two revocations at once, one was lost](concurrent-revoke-lost.md)
- [Bundles at once exhausted the leader's heap](exports-at-once-kill-leader.md) (**left open**)
- [A follower on a stale copy of the work store swallowed a restore's evidence](follower-on-a-stale-work-store.md)
- [A follower without the work store swallowed a restore's evidence](follower-without-work-store.md)
- [Jetty's own rejections were HTML](jetty-errors-are-html.md)
- [A cluster took a job whose status it then refused](job-too-large-for-status.md)
- [A restart waits for an absent node whose mark was deleted](known-k31-missing-marks.md)
- [`cluster up` waited two minutes for revoked workers](local-cluster-dead-after-revocation.md)
- [`credentials init` made a new authority beside old credentials](new-authority-beside-old-credentials.md)
- [An old disk beside a wiped work store accepted a revoked node](old-disk-and-wiped-store-accept-revoked-node.md)
- [One job's outage held up `audit --all`](one-outage-holds-up-all-audits.md) (**left open**)
- [The alarm for lost rows ended at the next void](page-alarm-ends-early.md)
- [The count of released files included files that must stay](page-counts-files-that-must-stay.md)
- [The page dropped the advice to keep a row](page-drops-advice-to-keep.md)
- [The page showed a shard that the gate refuses as ordinary](page-hides-objection.md)
- [Three sentences of the page were false](page-misleading-sentences.md)
- [A cell opened a shard of the job that was viewed before](page-opens-last-jobs-shard.md)
- [A paused follower held a credential's reads](paused-follower-blocks-reads.md)
- [A reader could fetch shard maps, scripts and the bounds of slices](reader-fetches-maps-and-slices.md)
- [A reader could void every verdict](reader-voided-every-verdict.md)
- [A recovery from empty disks let a revoked operator back in](recovery-forgets-revocation.md) (**left open**)
- [`credentials renew` said to copy the authority's folder to a node](renewal-advises-copying-the-authority.md)
- [A restarted follower passed answers on under epoch 0](restarted-node-states-epoch-zero.md)
- [A request on a silent connection waits for good](silent-connection-hangs.md)
- [A slow upload kept other operators' uploads out](slow-upload-blocks-others.md)
- [A stalled upload holds up other jobs](stalled-upload-blocks-all.md)
- [Abandoned `manifest` commands block `status`](store-outage-blocks-status.md)

## `cluster.http`

- [A cluster refused a shard map that a job file may name](large-map-on-a-cluster.md)

## `common`

- [On a crowded machine a vector trial ended before its kernel was compiled](crowded-machine-ends-a-trial.md)
- [A leader with a damaged temporary file led on](damaged-temp-file-keeps-leading.md)
- [A password in an S3 endpoint reached the ledger](endpoint-password-in-ledger.md)
- [A JDBC URL was taken for a folder, password and all](jdbc-path-keeps-password.md)

## `control`

- [Audits pushed erasures out of the history, and restored acts never entered it](acts-leave-history.md)
- [A commit between a gate's listings left a part of a table to one worker](commit-leaves-part-to-one-planner.md)
- [One `forget` removed a job twice](forget-counts-twice.md)
- [A fail-over during `forget` left the scratch for good](forget-leaves-scratch.md)
- [A repeated `forget` exited with 2](forget-repeat-fails.md)
- [Restores, slow growth and listings at once could exhaust a leader's heap](growth-passes-the-budget.md) (**left open**)
- [`history` had no trace of restored releases](history-lacks-restored-releases.md)
- [An interrupted gate kept all other gates waiting](interrupted-gate-stalled-all-gates.md)
- [`status` takes over a second beside three wrecked jobs](k28-status-is-slow.md)
- [Control nodes run out of heap as jobs add up](k29-jobs-fill-heap.md) (**left open**)
- [A release was recorded although its caller had been killed](killed-caller-is-recorded.md) (**left open**)
- [A command was recorded although its caller had left while its map was stored](leaver-recorded-after-its-map.md)
- [One `cancel` counted twice](repeat-cancel-ends-later-run.md)
- [A repeated `forget` removed a later job of the same name](repeat-forget-removes-new-job.md)
- [The repeat of an `import` without a release was refused](repeat-of-empty-import-refused.md)
- [One `restore` counted twice](repeat-restore-voids.md)
- [One `verify` counted twice](repeat-verify-undoes-edit.md)
- [A restore emptied the history of a job without an open release](restore-wipes-history.md)
- [A command waited for good on a full disk](state-full-disk-hangs.md)
- [A status blamed another job's store](status-blames-other-jobs-store.md)
- [After a wipe, a job whose map had grown could not be bundled](wipe-cure-lacks-former-map.md)

## `control.custody.audit`

- [`verify --release` passed a top-up while an audit's alarm stood](alarm-outlives-top-up.md)
- [An audit over the API passed rows that it had not read](api-audit-passes-unread.md)
- [An audit passed over a checked source that had been replaced](audit-counts-files-of-checked-source.md)
- [An audit under another shard rule reported lost rows](audit-elsewhere-ignores-shard-rule.md)
- [An audit passed the loss of rows that were checked after a release](audit-passes-lost-checked-wave.md)
- [An audit at the kept location ignored the rest of the job file](audit-passes-other-job-file.md)
- [An audit took an old count of source files for a present source](audit-trusts-stale-source-count.md)
- [An audit turned the refusal of an absent export into VERIFIED](audit-turns-refusal-into-verified.md)
- [An audit waited for ever for a source that had been switched off](audit-waits-for-gone-source.md)
- [The gate guessed from a pattern whether a source's folders hold a column](chain-guesses-folders-from-pattern.md) (**left open**)
- [A column that a compaction had renamed was left out of a migration](chain-misses-renamed-file-column.md)
- [The chain rule missed an archive whose names were spelt otherwise](chain-misses-respelt-names.md)
- [A default could be changed in two edits](default-changes-in-two-edits.md)
- [An audit took a default that an edit could not](default-explains-damage-away.md)
- [`forget` lifted the protection that a certificate had given](forget-lifts-chain-rule.md)
- [Any source file ended an audit's warning of a forgotten release](known-k12-forgotten-release.md)
- [An audit passed a release that a rollback had erased](known-k2-rollback-audit.md)
- [The word that a refusal asked for had a job's released shards refused](mark-refuses-released-wave.md)
- [A faithful migration was stopped by its own deletions](optional-column-stops-migration.md)
- [Another job's release hid the loss of a later file](other-jobs-release-hides-late-file.md)
- [A default could be edited after an audit had passed with it](partly-failed-audit-fixes-no-default.md)
- [`retire --shards` passed over a shard that the job lacks](retire-passes-over-absent-shard.md)
- [A passed audit outlived the revocation of a worker](revocation-spares-last-audit.md)
- [An ordinary export was taken for a rewritten archive, and refused for good](similar-table-blocked-for-good.md) (**left open**)
- [Rolling audits went by wrong times](wrong-times-of-reads.md)

## `control.custody.erase`

- [An abandoned copy kept a home from moving](abandoned-copy-keeps-home.md)
- [An audit of an unmounted archive made a mistaken erasure final](absent-archive-blocks-withdrawal.md)
- [An audit of an unmounted archive closed erasures that had not begun](absent-archive-closes-erasure.md)
- [An unmounted source ends the doubt about an old release (open)](absent-source-ends-doubt.md)
- [Accepting one tenant let an erased one return](acceptance-lets-erased-rows-return.md)
- [An acceptance stranded an earlier certificate](acceptance-strands-certificate.md)
- [An accepted loss blocked a top-up for good](accepted-loss-blocks-top-up.md)
- [The audit of a backup advised making it the job's archive](advice-moves-job-to-backup.md)
- [An audit advised deleting the only copy of released rows](audit-advises-deleting-owed-rows.md)
- [A failed audit called released late rows surplus](audit-calls-released-top-up-surplus.md)
- [An audit forgot a certified shard that had left the job](audit-forgets-dropped-shard.md)
- [An audit recorded a pass after a withdrawal](audit-record-misses-withdrawal.md)
- [Erased rows passed once an earlier build had built on them](built-on-revived-remainder.md)
- [A bundle knows nothing of a wave that was only checked](bundle-audit-passes-checked-wave.md)
- [A bundle's audit read an abandoned copy](bundle-audit-reads-abandoned-copy.md)
- [A bundle of a ledger that 0.7.0 had mixed up passed lost rows](bundle-of-mixed-ledger-passes.md)
- [A late row's certificate is not found again during an erasure (open)](certificate-lost-during-erasure.md)
- [The withdrawal of a begun erasure added a checked late row back twice](checked-late-row-added-back-twice.md)
- [A checked shard could not be topped up under an added column](checked-shard-top-up-under-added-column.md)
- [One listing during a compaction misled an act](compaction-misleads-erase.md)
- [A count stood for a set of files](count-stands-for-a-set-of-files.md)
- [An earlier verdict passed erased rows](earlier-verdict-passes-erased-rows.md)
- [`erase` crashed on a date of minus infinity](erase-crashes-on-infinite-date.md)
- [An erasure was signed despite a loss in another shard](erase-despite-loss-elsewhere.md)
- [`erase` gives up beside a running deletion](erase-gives-up-beside-deletion.md)
- [Runs overtook an erasure without end](erase-never-gets-a-turn.md)
- [`erase` missed sound rows after a migration that renamed a column](erase-refused-after-renaming-migration.md)
- [An erasure of no rows freed another job's rows](erase-says-no-row-but-frees-rows.md)
- [Another job's gates starved `erase` and `verify`](erase-starved-by-other-job.md)
- [A backup from before a top-up passed with rows that 0.7.0 had erased](erased-rows-pass-after-upgrade.md)
- [Erased rows that were exported anew passed as a top-up](erased-rows-pass-as-top-up.md)
- [Erased rows came back into a checked shard unnoticed](erased-rows-return-to-checked-shard.md)
- [One job closed an erasure for files that it could not read](erasure-closed-by-job-that-cannot-read.md)
- [An erasure closed because its column had been renamed](erasure-closes-after-column-rename.md)
- [An open erasure read a rewritten archive in the old unit](erasure-reads-new-archive-in-old-unit.md)
- [An erasure read another job's timestamps in its own unit](erasure-reads-other-job-in-own-unit.md)
- [One failed sweep left selected values in the work store](failed-sweep-keeps-values.md)
- [The first audit warned of shelved acts that it had just read](first-audit-warns-of-read-acts.md)
- [`forget` let a repair copy erased rows back](forget-drops-keep-after-erasure.md)
- [A ledger that had gone back left selected values in the work store](forgotten-erasure-keeps-values.md)
- [A trial that 0.6.0 had forgotten blocked every erasure](forgotten-trial-blocks-erase.md)
- [A further late row stranded the top-up of an accepted tenant](further-late-row-strands-accepted-tenant.md)
- [The gate did not see doubtful acts that 0.7.0 had shelved](gate-misses-shelved-doubts.md)
- [A gate could overtake the withdrawal of an erasure](gate-overtakes-withdrawal.md)
- [Steady releases of one table starved another table's gate](gate-starved-by-other-table.md)
- [Accepting one tenant's loss undid the erasure of another](gone-undoes-erasure.md)
- [`erase` took the emptied folder of a migrated archive](gone-writes-off-migrated-archive.md)
- [A half-deleted release passed a column that the archive lacked](half-deleted-release-passes-new-column.md)
- [After a wipe, the rest of a released source closed an erasure](half-deleted-source-closes-erasure.md) (**left open**)
- [Two new kinds of heir lacked something that was owed](heir-with-fewer-owed-values.md)
- [An acceptance that 0.7.0 ignored left restored rows unowed](ignored-acceptance-passes-loss.md)
- [An interrupted erasure left its values in the work store](interrupted-erase-keeps-values.md)
- [A killed acceptance left the old home](killed-acceptance-left-old-home.md)
- [A killed erasure lost its tally, and a later acceptance undid it](killed-erase-loses-tally.md)
- [A killed withdrawal left another erasure without its remainder](killed-withdraw-loses-other-erasure.md)
- [A withdrawal added a late row back twice](late-row-added-back-twice.md)
- [A late row hid that an erasure had begun](late-row-hides-begun-erasure.md)
- [One late row hid the loss of accepted rows](late-row-hides-loss-of-accepted-rows.md)
- [Many late rows hid what an acceptance had given up](late-rows-hide-accepted-loss.md)
- [An erasure's list freed a late row of a sibling table](list-frees-row-of-sibling-table.md)
- [A loss before the first audit could be accepted only by whole shards](loss-before-first-audit.md)
- [An erasure without its selector closed with rows left](lost-selector-closes-erasure-early.md)
- [The gate passed a source whose whole top-up had been accepted as lost](lost-top-up-passes-gate.md)
- [A MISMATCH made an audit call a sound source unaccounted](mismatch-revives-unaccounted.md)
- [A ledger that 0.7.0's restore had mixed went on passing losses](mixed-ledger-passes-after-upgrade.md)
- [A restore did not follow a move that 0.7.0 had recorded](move-by-070-is-not-restored.md)
- [An audit of a moved archive took an old listing for a source](moved-audit-passes-dropped-wave.md)
- [A check of an old certificate hid the loss of accepted rows](old-certificate-hides-loss-of-accepted-rows.md)
- [An older bundle took a job that 0.7.0 had restored back to its abandoned archive](older-070-bundle-moves-job-back.md)
- [Rows that 0.7.0 accepted beside an open erasure were not owed](open-erasure-hides-loss-after-upgrade.md)
- [Any open erasure let the gate pass a top-up with erased rows](open-erasure-lets-erased-top-up-pass.md)
- [An audit no longer counted an open erasure's rows](open-erasure-loses-its-count.md)
- [A top-up brought back rows that an open erasure had taken before the upgrade](open-erasure-of-0.8.0-stops-nothing.md)
- [Another job's release kept a restore from following a move](other-release-hides-070-move.md)
- [An erasure without its values failed sound archives, or closed early](overtaken-erasure-without-values.md)
- [A paused leader wrote selected values after they had been swept](paused-leader-writes-values-late.md)
- [A repeated release omitted a column that had been made uncompared since](receipt-omits-newly-uncompared-column.md)
- [A redaction stranded a checked top-up](redaction-strands-checked-top-up.md) (**left open**)
- [A refused restore left no trace of the bundle's releases](refused-restore-forgets-bundle.md)
- [A release of an unfinished export by 0.7.0 still passed](released-source-escapes-new-listing-rules.md)
- [A migration that renamed the selected column freed every row](renaming-migration-frees-all-rows.md)
- [An erasure that was repeated after its values were lost outlived its withdrawal](repeat-after-lost-values-outlives-withdrawal.md)
- [A repeated request became a second act](repeated-act-is-a-new-act.md)
- [A repeated erasure outlived its withdrawal](repeated-erase-outlives-withdrawal.md)
- [A repeated acceptance hid the loss that the first had accepted](repeated-gone-hides-its-loss.md)
- [Two kinds of repeated request got the wrong answer](repeats-got-wrong-answers.md)
- [A restore after a check hid one loss, and invented another](restore-after-check-passes-loss.md)
- [A restore ended the account of a certified shard that had left the map](restore-forgets-dropped-shard.md)
- [A withdrawal that met a closing in a restore let erased rows pass](restore-revives-outdated-remainder.md)
- [A restored erasure waited for a forgotten job](restored-erasure-awaited-forgotten-job.md)
- [Restored rows still needed a waiver after a top-up](restored-rows-need-waiver-after-top-up.md)
- [Restored rows were not owed again after a top-up](restored-rows-not-owed-after-top-up.md)
- [After `retire`, an erased tenant became owed again where 0.8.0 had refused](retire-lets-erased-tenant-return.md)
- [A state of 0.8.0 kept the remainder that a withdrawal had revived](revived-remainder-of-0.8.md) (**left open**)
- [Nothing read the archive of a source that was deleted on a check](rot-behind-a-checked-source.md)
- [The second of two erasures closed before it had begun](second-erasure-closes-without-selector.md)
- [A selector stayed after one failed deletion](selector-outlives-failed-deletion.md)
- [A shared erasure named one job, and counted the rows of all](shared-erasure-names-one-job.md)
- [Erased rows passed where the upgrade had not seen a withdrawal](shelved-acts-hide-withdrawal.md) (**left open**)
- [Tables in sibling folders shared an erasure, and months at the top did not](sibling-tables-share-erasure.md)
- [Some erased rows passed as late ones](some-erased-rows-pass-as-late-ones.md)
- [An old count of deletable files let the last copy of lost rows go](stale-count-frees-lost-rows.md)
- [A tenant that is not UTF-8 could not be named](tenant-not-utf8-cannot-be-named.md)
- [A release owed the rows of an erasure that lacked its values](top-up-closes-erasure-without-values.md)
- [An old bundle moved a job back to an abandoned copy](twice-moved-archive-moves-back.md)
- [An unsigned retired release displaced the signed one](unsigned-receipt-displaces-signed.md)
- [The upgrade listed an erasure's rows while they were unmounted](upgrade-lists-unmounted-archive.md)
- [A withdrawal without workers denied its own act](withdraw-without-workers-denies-its-act.md)
- [A withdrawal passed the loss of a late row that was certified during the erasure](withdrawal-drops-certified-late-row.md)
- [A withdrawal made a running audit report a loss](withdrawal-fails-running-audit.md)
- [Withdrawing one erasure undid a later one](withdrawal-undoes-closed-erasure.md)
- [A withdrawn redaction stranded the deletion of its rows](withdrawn-redaction-strands-deletion.md)

## `control.custody.export`

- [A bundle left out the manifests of checks and certificates](bundle-lacks-checked-manifest.md)
- [A forgotten job's covers were in no bundle](bundle-lacks-forgotten-covers.md)
- [A bundle could not prove checked rows that were compacted with later ones](bundle-lacks-key-index.md)
- [A retired release's receipt was in no bundle](bundle-lacks-retired-receipt.md)
- [A bundle did not say that it lacked a forgotten job's manifest](bundle-silent-on-forgotten-manifest.md)
- [A certificate from before a restore let erased rows back](certificate-before-restore-admits-erased-rows.md)
- [An empty release stood in for an export that was absent](empty-release-stands-in-for-absent-export.md)
- [`verify --release` exited with 3 for a refused gate](failed-gate-exits-with-3.md)
- [A fork outlived the withdrawal of both its erasures](fork-outlives-withdrawals.md)
- [The archive of a release by 0.6.0 never counted as lasting](home-from-before-pins-is-never-believed.md)
- [An import of `null` was answered with 500](import-of-null.md)
- [Programs written for 0.8.0 could no longer move key indexes](key-transfer-needed-offset.md)
- [A bundle with a further release sent a job back to its old archive](later-bundle-moved-job-back.md)
- [The bundle of a migrated job was refused on another machine](migrated-bundle-refused-elsewhere.md)
- [An older bundle sent a job with only checks back to its old archive](older-bundle-moves-checked-job-back.md)
- [One release before a restore leaves the bundle's shards no top-up (open)](release-before-restore-strands-top-up.md)
- [A restore deleted the key index of checked rows](restore-deletes-key-index.md)
- [A recovered ledger went on auditing the archive from before a move](restore-keeps-archive-before-move.md)
- [A restore ignored the withdrawal of an erasure that the older ledger had closed](restore-misses-withdrawn-erasure.md)
- [A restore sent a job back to an abandoned copy](restore-moves-job-back.md)
- [A restore brought back remainders that later acts had removed](restore-revives-accepted-loss.md)
- [In a new ledger, a withdrawal spared a verdict that rested on the erasure](restored-generation-outlives-withdrawal.md)
- [A job that was restored alone closed a shared erasure](restored-job-closes-shared-erasure.md)
- [The cure for a stolen control disk went on with its hash key](restored-job-keeps-stolen-hash-key.md)
- [A verdict took the id of a restored heir, and proved rows that it lacked](reused-generation-proves-lost-rows.md)
- [The rollback witness misses two rollbacks](rollback-witness-gaps.md)
- [A repeated withdrawal made another job forget a closed erasure](second-withdrawal-undoes-closed-erasure.md)
- [`skip` hid that every released row was gone](skip-hides-loss-of-released-rows.md)
- [A file was printed although `skip` named it](skipped-file-is-printed-after-a-release.md)
- [A stolen hash key left late rows no way out](stolen-key-strands-top-up.md)

## `control.custody.release`

- [The gate still counted an abandoned copy of another job's rows](abandoned-copy-of-other-jobs-rows.md)
- [Advice suggested `retire` where only a second worker was missing](advice-hides-missing-second-worker.md)
- [The advice to keep the copies of misplaced rows named only one tenant](advice-names-one-misplaced-value.md)
- [An API check without a certificate skipped the guards](api-check-skips-guards.md)
- [An archive under once released names stops other tables' gates](archive-moved-back-stops-all-gates.md)
- [`audit --all` passed on a mirror](audit-all-passes-on-a-mirror.md)
- [An audit passed what might be the source of a release from before pins](audit-exempts-releases-before-pins.md)
- [An audit refuses a late file that expires with its own obligation (open)](audit-holds-late-file-to-longest-obligation.md)
- [A failed audit of migrated rows raised no alarm](audit-of-migrated-rows-raises-no-alarm.md)
- [After a wipe, an audit passed a renamed source as the archive](audit-passes-renamed-source-after-wipe.md)
- [The gate took an audited backup for a job's new archive](audited-backup-taken-for-next-home.md)
- [Five more audits passed the loss of rows that were deleted without a known release](audits-after-a-restore.md) (**left open**)
- [Audits on a timer starved a slow gate](audits-starve-a-slow-gate.md)
- [A backup became the archive when its job skipped the real one](backup-behind-skip.md)
- [A backup in a sibling folder became the archive without `--moved`](backup-in-spelt-out-folder.md)
- [A release that the ledger had lost protected nothing](blank-stops-no-lossy-release.md)
- [A certificate gives way to a later export](certificate-gives-way.md) (**left open**)
- [A renamed archive was released without one of its columns](chain-after-archive-moved.md)
- [A leftover marker hid that an archive had moved](chain-after-compaction-leaves-marker.md)
- [Any data file in the old folder hid that an archive had moved](chain-after-year-moved-out.md)
- [A migration lost a column that only folder names held](chain-loses-folder-column.md)
- [A migration lost a column that had moved into folder names](chain-misses-column-moved-to-folder.md)
- [A bind mount hid that a source was an archive](chain-through-bind-mount.md)
- [A damaged archive counted as whole](chain-trusts-damaged-archive.md)
- [A file that changed under a gate was taken for a last copy](changed-file-advises-a-waiver.md) (**left open**)
- [After a wipe, an audit passed a renamed source that had also changed](changed-renamed-source-passes-audit.md) (**left open**)
- [A source that went after a check protected no column](check-then-migration-drops-column.md)
- [After a check, a job with swapped sides released the other copy](check-then-swapped-job-releases.md)
- [A check waited for good for a work store that gave errors](check-waits-for-stalled-tasks.md)
- [Later rows that were deleted on a check are a MISMATCH](checked-later-rows-mismatch.md) (**left open**)
- [Checked rows that were compacted with late ones stop other tables' gates](compacted-check-stops-all-gates.md)
- [A copied source was taken for its archive](copied-source-taken-for-archive.md)
- [Workers on an exact copy do not notice rot in the original](copy-with-the-same-listing.md)
- [A damaged mirror put the sound archive in doubt](damaged-mirror-stops-sound-archive.md)
- [Deleting a source file that the archive links voided the other shards](deleting-hard-linked-source-voids-all.md)
- [A detached audit refused a release of 0.3.0 whose columns were reordered](detached-audit-misses-former-order.md)
- [A verdict from before a doubt accounted for its shard for good](doubt-keeps-older-verdicts.md) (**left open**)
- [An edit of the job took certified rows out of every audit](edit-hides-certified-rows.md) (**left open**)
- [An edit of a job lifted the protection of its archive's columns](edit-lifts-chain-rule.md)
- [An edit took back a lifetime that an earlier edit had extended](edit-shortens-extended-lifetime.md)
- [A source that was last listed as empty was not asked about replication](emptied-source-not-asked.md)
- [An export without a release let a checked job be forgotten](empty-import-frees-checked-job.md)
- [One empty listing turned off the test for a gateway](empty-listing-counts-as-deletion.md)
- [A verdict was voided when its released files could be read again](ended-objection-voids.md)
- [Another job's audits starved an erasure](erase-starved-by-sharers-audits.md)
- [In a large archive, not even a small shard's files were all asked](expiry-asks-few-files-of-small-shard.md)
- [A source that could not be read again confirmed its release](failed-reread-confirms-old-release.md)
- [A faithful migration was refused for a unit that a home once had](faithful-migration-refused-for-units.md)
- [`forget` took the knowledge of rot away](forget-drops-known-rot.md)
- [A command that waited for a listing of a forgotten job never ended](forgotten-job-strands-a-listing.md)
- [A gate answered on a listing from before a slow proof](gate-answers-on-an-old-listing.md)
- [The gate counted an abandoned copy after any run that had not found the rows](gate-counts-abandoned-copy.md)
- [On Amazon, the gate ignored the date that a file announced](gate-ignores-announced-expiry.md)
- [A gate under way missed the withdrawal of an erasure](gate-misses-withdrawal.md)
- [A gate passed after another table's archive was reported absent](gate-outlives-absent-archive.md)
- [A gate released a last copy after an audit had reported the loss](gate-outlives-other-tables-loss.md)
- [A gate under way passed on tests that the ledger knew to be outdated](gate-passes-on-outdated-tests.md)
- [The gate's time grew with shards times archive files](gate-time-grows-with-shards.md)
- [A gate missed a dead key in the other archive on which it relied](gate-trusts-keys-of-another-home.md) (**left open**)
- [A served source passed beside a shard that had a real copy](gateway-passes-in-a-batch.md)
- [A gateway to another job's released files passed under `separate-copy`](gateway-to-released-files-on-assumption.md)
- [A gateway was missed if its files had come by `tar`](gateway-whole-second-files.md)
- [A gateway that shows whole seconds passed under `separate-copy`](gateway-with-whole-seconds.md)
- [Each erasure that was given up waited for its turn until the outage ended](given-up-erasures-keep-threads.md) (**left open**)
- [Each gate that was given up kept two threads until the outage ended](given-up-gates-keep-threads.md)
- [An added optional column passed for NULL, though released folders held it](half-deleted-rows-never-compared.md)
- [One hung look keeps later workers from the job](hung-look-blocks-later-workers.md)
- [A folder passed as its own archive behind a server](k03-folder-served-over-s3.md)
- [A Delta table passed if its log could not be listed](k07-delta-log-denied.md)
- [Only a sample of files was asked for its expiry](k08-expiry-sampled.md)
- [`check` waited ten minutes for a work store, and then called the manifest lost](k23-check-waits-for-work-store.md)
- [A release was recorded after its caller had given up](k34-abandoned-checks.md)
- [A released file that was moved to a bin was an archive file](k4-renamed-released-file-is-an-archive.md)
- [A release of 0.3.0 under another column order could not be audited](known-k19-column-order.md) (**left open**)
- [A release of 0.3.0 with Hive's NULL folder in its key could not be audited](known-k19-null-folder-in-key.md)
- [A moved archive with renamed columns was released as another table](known-moved-archive-other-table.md)
- [An owed column that was left only in file names was released](known-owed-column-in-file-names.md)
- [A gate of over 300,000 files missed a file with a new, dead key](large-gate-trusts-recorded-keys.md) (**left open**)
- [A refusal hid the late rows that caused it](late-rows-elsewhere-go-unnamed.md)
- [A leader that may list the archive, but not ask when it expires](leader-may-not-ask-about-expiry.md)
- [A live archive's gate said `try-again` for ever once scratch was lost](live-gate-stuck-after-scratch-loss.md)
- [A migrated archive was refused at its old path](migrated-archive-at-old-path.md)
- [The gate counted an abandoned copy of migrated rows](migrated-rows-stay-behind.md) (**left open**)
- [A misplaced row voided another shard's MISMATCH](misplaced-row-voids-a-list.md)
- [A moved archive was taken for its source](moved-archive-taken-for-source.md)
- [A renamed archive of hard links was taken for released files](moved-linked-archive-refused.md)
- [A risk's name covered a later loss](named-risk-covers-later-loss.md)
- [An erasure in one table blocked every narrower table for good](narrower-table-blocked-for-good.md) (**left open**)
- [Workers on an older copy are believed while no node gets an answer from the real store](no-node-answers-from-the-real-store.md)
- [A false pass of an earlier version got through the gate if the shard had been released](old-release-never-judged-again.md)
- [One readable file vouched for files whose key was gone](one-file-vouches-for-a-lost-key.md)
- [One worker alone asked another job's store about replication](one-worker-asks-about-replication.md)
- [One worker's view hid the replication of deletions](one-worker-hides-replication.md)
- [A gate asked only witnesses in another table's archive](other-archive-is-asked-only-by-witnesses.md)
- [A bad read by another table's gate put no archive in doubt](other-gates-read-casts-no-doubt.md)
- [Another shard's unfinished batch contradicted a release](other-shards-batch-refuses-release.md)
- [An outage elsewhere advised giving rows up](outage-advises-retire.md)
- [An archive that was moved in part fails its audit (open)](partly-moved-archive-reports-loss.md)
- [A receipt named callers who had asked for no release](receipt-names-bystanders.md)
- [Counting again refused each finished shard](recount-refuses-finished-shard.md)
- [A release missed a move for good](release-misses-a-move.md)
- [The release of a mirror moved another job's home](release-of-mirror-moves-home.md)
- [Released keys were `extra` under another name for the key](released-keys-extra-under-other-key-name.md)
- [A run that releases skipped the test for a recovery](releasing-run-skips-recovery-test.md)
- [A job that compared every column was refused for good](renamed-key-refused-for-good.md)
- [Under another key, a renamed released folder was an archive](renamed-release-under-other-key.md)
- [The gate missed replication into an archive that had its own archive's path](replica-under-own-archives-path.md)
- [Replicas were looked for among 16 files](replicas-beyond-the-sample.md) (**left open**)
- [The job of a request skipped a rule](request-job-skips-the-count.md)
- [A restore took a certificate for another range for a later wave](restore-counts-other-range.md)
- [A restore dropped a check that the release had never known](restore-drops-check-after-release.md) (**left open**)
- [A restore forgot rot that an audit had found](restore-forgets-rot.md)
- [A restored job moved to a backup in another store](restored-job-moves-to-backup.md)
- [Reusing a forgotten job's name ended the protection of its archive](reused-name-settles-forgotten-job.md)
- [A revoked worker's false result was certified again for a released shard](revocation-spares-released-source.md)
- [Revoked keys of a source hid from an audit that the archive expires](revoked-source-keys-hide-expiry.md)
- [Rot in a migrated archive stopped no gate](rot-in-migrated-archive.md)
- [A reused file name hid a renamed source](same-name-hides-renamed-source.md)
- [On SeaweedFS a deleted archive file left its shard VERIFIED](seaweedfs-deleted-file-stays-verified.md)
- [A job that shared a damaged archive went on advising deletion](shared-damage-raises-no-alarm.md)
- [A short outage made `check` say that the shard fails](short-outage-fails-check.md)
- [A source's store that was shut down stopped later gates for good](shut-down-source-stops-gates.md)
- [A source that did not answer counted as empty](silent-source-counts-as-empty.md)
- [A file that came and went fails an audit](stray-file-fails-audit.md)
- [A `chmod` made a released file an archive file](touched-released-file-is-an-archive.md)
- [Two proofs at another archive missed a dead key](two-proofs-took-recorded-keys.md)
- [A source that was not listed confirmed its release](unlisted-source-confirms-old-release.md)
- [A backup became the archive without `--moved`](unmounted-home-looks-vacated.md) (**left open**)
- [A waiver that named nothing later freed a last copy](waiver-covers-later-obligations.md)
- [A waiver gave up last copies that no refusal had named](waiver-covers-unnamed-risk.md)
- [A waiver for two risks excused its obligations from both](waiver-for-two-risks-excuses-both.md)
- [A wipe after a rename stopped the job's next release](wipe-after-move-stops-own-job.md)
- [A lost manifest counted as proof that an archive had no twin of a released file](wiped-store-skips-twin-test.md)
- [With its manifest lost, a renamed released folder was an archive](wiped-work-store-forgets-renamed-release.md)
- [Certified rows that are withdrawn on purpose keep a shard refused](withdrawn-late-file-sticks.md)
- [Workers on one older copy were believed during a later outage of the real store](workers-believed-in-a-later-outage.md)

## `control.custody.run`

- [An export without rows was refused after a release](empty-export-is-no-top-up.md) (**left open**)
- [After an erasure, other tables of the same columns get no list of `extra` keys](erasure-refuses-other-archives.md)
- [Released keys were `extra` in a rewritten copy of the archive](k5-rewritten-copy-lists-released-keys.md) (**left open**)
- [A wipe of the work store in mid-deletion stopped the rest from being printed](known-k16-wipe-mid-deletion.md) (**left open**)
- [No manifest is removed after a restore](known-k35-manifests-stay.md) (**left open**)
- [A refusal advised deleting from an earlier list](lost-manifest-advises-old-list.md)
- [Misplaced rows were listed without saying that the archive lacks them](misplaced-without-archive-copy.md)
- [Under the highest cap, some misplaced rows had no `archiveCopy`](misplaced-without-copy-at-high-cap.md)
- [Another job's verdict voided a MISMATCH](other-job-voids-a-mismatch.md)
- [A top-up of many random keys cost their number times that of the files](top-up-sorts-keys-for-each-file.md)

## `control.listing`

- [An audit passed an archive that had become part of a table](audit-passes-converted-table.md)
- [A finding missed an archive that lay inside the finder's](bad-file-not-passed-to-nested-archive.md)
- [Jobs with slow listings stopped sharing their archive's](busy-jobs-share-no-listing.md)
- [A damaged file of a live archive was blamed on the writers](damaged-live-file-loops-audit.md)
- [A failed read was forgotten if its worker died first](finding-dies-with-worker.md)
- [A failed read was dropped with its job](forgotten-job-drops-noted-finding.md)
- [A finding missed a job that reached the file under another path](k6-bad-file-under-another-path.md)
- [A killed rolling audit forgot the checksums that it was to compare](killed-rolling-audit-forgets-checksums.md)
- [A cancelled run's read was dated by the next run](late-report-gets-later-time.md)
- [A cut-off worker's late scan overruled a later finding of damage](late-report-overrules-damage.md)
- [A live job passed a later wave on a scan that another job had contradicted](live-job-ignores-rot-before-its-verdict.md)
- [Rot that looked like a mistake in a job file stopped no other job](other-jobs-failed-read-is-ignored.md)
- [A listing that was refused for lack of memory voided nothing](refused-listing-voids-nothing.md)
- [A rolling audit took an earlier read for its own](rolling-audit-took-a-late-report.md)
- [Rot beside a compaction raised no doubt](rot-beside-compaction.md)
- [Rot that a migration read as its source stopped no release](rot-read-as-a-source-is-ignored.md)
- [An audit fetched a rotten file, and the gate stayed open](rot-seen-by-audit-stops-no-release.md) (**left open**)
- [A scan from before a finding ended the doubt about a rotten file](scan-under-way-outlives-rot.md)
- [A verdict was recorded although its second listing refused the shard](second-listing-refusal-ignored.md)
- [A failed second read of a source stopped its worker for good](second-read-of-source-stops-worker.md)
- [Undoing an edit ended a doubt without a read](undone-edit-forgets-bad-archive-file.md)
- [Another job's read raised no doubt if its run never ended](unfinished-read-tells-nobody.md)

## `control.offenders`

- [A list of keys that had ended held up all gates](ended-list-holds-gates.md)
- [After one loss of scratch, `offenders --all` kept giving up](lost-scratch-stops-full-list.md)
- [Audits, and other jobs' gates, kept ending `offenders --all`](offenders-all-starved-by-other-job.md)

## `control.operator`

- [An acceptance lost its shard's tally, or another tenant's verified rows](acceptance-drops-tally-and-late-rows.md)
- [Accepting one tenant failed the late rows of another](acceptance-forgets-top-up.md)
- [An audit passed the loss of a late row that was accepted during a redaction](accepted-late-row-unowed-during-redaction.md)
- [An audit passed the loss of accepted late rows](accepted-late-rows-unowed.md)
- [An erasure without its values closed over a checked late row](checked-late-row-outlives-erasure.md)
- [Rows with a dropped column were not found after a rewrite](dropped-column-in-other-units.md)
- [An export with an accepted late row brought erased rows back](former-remainder-readmits-erased-rows.md)
- [The gate counted an abandoned copy while erased rows were back](home-stays-behind-refused-verify.md) (**left open**)
- [Owed rows were sought at an old path, or under old names](home-stays-behind-rewrite.md)
- [Owed rows did not follow a move while their source differed](home-stays-while-sides-differ.md)
- [A migration took over another table's list of erased rows](migration-takes-other-tables-list.md)
- [Erased rows passed whenever their remainder was found first](returned-rows-hide-behind-a-remainder.md)
- [A job with swapped sides lists a released key as `extra`](swapped-job-lists-released-key.md)
- [A top-up lost hold of a release that an earlier erasure had shaped](top-up-loses-release-from-an-erasure.md)
- [A withdrawal failed a top-up that had never needed the erasure](top-up-rests-on-unbegun-erasure.md)
- [A withdrawal dropped an erasure whose rows all belonged to a third](withdrawal-drops-nested-erasure.md) (**left open**)
- [A withdrawal let the rows of a closed erasure pass again](withdrawal-revives-outdated-remainder.md) (**left open**)
- [A withdrawal made the rows of a closed erasure owed again](withdrawal-revives-rows-of-nested-erasure.md)
- [A withdrawal owes a value again that a second redaction has covered (open)](withdrawal-undoes-second-redaction.md)

## `control.places`

- [A doubt about a bucket's rules hid the rule that deleted the archive](doubt-hides-known-expiry.md)
- [A new cluster that had begun to answer could not lose a node](new-cluster-cannot-lose-a-node.md)
- [A sound leader kept handing over while a job waited for another cause](sound-leader-hands-over.md)
- [Checksum files made an export on S3 nine times slower to verify](source-markers-are-read-in-turn.md)
- [A worker on a stale copy outran the one that should check it](stale-worker-outruns-the-real-store.md) (**left open**)
- [Two sound workers wait beside one that gets no answer](two-workers-wait-beside-a-silent-one.md)
- [Workers kept writing to a work store that had been moved](workers-keep-old-work-store.md)

## `control.runtime`

- [A large bundle could be neither restored nor audited](big-bundle-unusable.md)
- [An alarm advised `verify` after that `verify`](blank-alarm-outlives-verify.md)
- [Counts by column covered only the listed keys](column-totals-cover-listed-keys-only.md)
- [An interrupted `erase` kept every gate waiting](dead-erase-stalls-all-gates.md)
- [A gate can starve if each of its repeats reads for over five minutes](slow-gate-starves.md)
- [The status showed a last copy as waiting for deletion](status-hides-what-the-ledger-knows.md)
- [A sound shard stayed PENDING for the size of its verdict](verdict-too-large-for-log.md)
- [A command that waited for another said nothing](waiting-command-says-nothing.md)
- [A job of many shards and settings crashed `verify`](wide-job-crashes-verify.md)

## `control.schedule`

- [A faulty worker had sound rows listed as altered, and sound files refused](bad-worker-bears-out-inherited-scan.md)
- [A busy second worker made a sound gate exit with 3](busy-second-worker-refuses-gate.md)
- [The drill-down of 1,000 workers could stall the leader](drill-down-stalls-a-large-fleet.md)
- [After an empty shard, a hung check of keys would get no copy for days](empty-shard-shields-hung-check.md)
- [A file that stopped workers in its fetch got a sound one refused](fetch-blames-the-file-before.md)
- [Workers that were told to leave early passed a scan round without reading it](leaving-workers-pass-a-scan-round.md) (**left open**)
- [A gate gave up before a sound table had had its turn](locked-tables-crowd-out-others.md)
- [Locked tables kept all of a server's connections](locked-tables-hold-all-connections.md)
- [A lost worker's slice waited for two leases in a row](lost-slice-waits-for-two-leases.md)
- [A new leader waited only 15 s for a database](new-leader-cuts-outage-short.md)
- [A file that was replaced between two reads had a sound worker set aside](replaced-file-outvotes-worker.md)
- [A run never ended on a store that only throttles, or on a full disk](throttled-run-never-ends.md)
- [A task that had to run alone waited for all other jobs](twice-lost-task-starves.md)

## `control.service`

- [Each repair made the leader read every root](dropped-tally-read-every-root.md)

## `control.simulation`

- [An audit forgot that the job asks about another export](audit-drops-first-objection.md) (**left open**)

## `control.tasks`

- [An outage ended a run if the leader itself had to read just then](leader-read-ends-run-in-outage.md)
- [One listing exhausts the heap of a control node](listing-fills-heap.md)

## `control.verify`

- [`status --json` printed VERIFIED and exited 1](json-and-exit-status-differ.md)
- [One misread bit passed a shard](k01-misread-bit-passes.md)
- [A source file that was changed through a memory map was released](k10-mapped-write-keeps-version.md)
- [A manifest held the SHA-256 of a misread](k11-wrong-sha256-in-manifest.md)
- [Two different misreads in a row refused a sound file](k41-two-flips-refuse.md)
- [A run ended with the refusal of a file that was gone](live-refusal-outlasts-its-file.md)
- [A longer map left misfiled rows ignored](longer-map-keeps-misfiled-rows.md)
- [`manifest --out` exported another job file's certificates](manifest-out-exports-other-job.md)
- [A file whose rows span thousands of shards exhausts the heap](many-shards-exhaust-heap.md)
- [`offenders` exited 0 with a part of the keys](offenders-drops-keys-exit-0.md)
- [An unfinished export stayed VERIFIED if an earlier version had released it](old-release-of-unfinished-export.md)
- [A repair of one file scans its whole chunk again](repair-rescans-unchanged-files.md) (**left open**)
- [Rot that an S3 work store detected hung `verify`](rotten-scratch-hangs-verify.md)
- [One wrong bit in the very key let a top-up repeat it](top-up-trusts-one-computation-of-a-key.md)
- [One error let a top-up pass with a doubled key](top-up-trusts-one-search-for-repeats.md)
- [One wrong bit let a top-up repeat a released key](top-up-trusts-unchecked-numbers.md)
- [A bad sector in scratch hung `verify`](unreadable-scratch-hangs.md)

## `evidence`

- [A killed `bundle` left evidence unencrypted](killed-bundle-left-plain-evidence.md)
- [Nothing said that a large bundle needs a large heap](large-bundle-needs-large-heap.md)

## `faults`

- [The rest of a checked source verified against an archive that had lost the same rows](half-deleted-check-hides-loss.md)
- [A fault run counted one scan too many](one-scan-too-many.md)
- [Five control nodes that restart together on a busy machine are silent for over 20 s](slow-restart-on-a-busy-machine.md)

## `format`

- [A type's three statements could disagree](annotations-disagree.md)
- [A flipped bit in a page header passed](damaged-header-passes.md)
- [Deprecated bounds went unchecked beside new ones](deprecated-bounds-shadowed.md)
- [A dictionary offset behind the data was ignored](dictionary-offset-ignored.md)
- [DuckDB's own JSON with `nan` was refused](duckdb-json-nan-refused.md)
- [A false sort order passed](false-sort-order-passes.md)
- [A gzip page with trailing bytes passed](gzip-page-with-trailing-bytes.md)
- [INT96 statistics went unchecked](int96-statistics-unchecked.md)
- [Half a surrogate pair passes in an archive's JSON](json-half-surrogate-passes.md)
- [A loose bound that was marked exact passed](loose-exact-maximum.md)
- [A NaN bound hid the other](nan-bound-hides-the-other.md)
- [Polars read a passed 24:00:00 as NULL](polars-reads-midnight-as-null.md)
- [The last of two Arrow schemas won](second-arrow-schema-wins.md)
- [Spark's filters missed rows of a VERIFIED folder](spark-misreads-plain-folders.md)
- [Spark's old instants were misread in revised zones](spark-revised-zones.md) (**left open**)
- [An uncompared column shadowed a compared one](uncompared-column-shadows.md)
- [Parquet's statistics of an uncompared column hid compared rows](uncompared-parquet-statistics.md)
- [An unnamed pandas index was deleted with its source](unnamed-range-index-lost.md)
- [Bounds of the wrong form, and JSON that is none, passed](unreadable-archive-passes.md)
- [A damaged dictionary passed if no row used it](unused-dictionary-unread.md)
- [A version 2 page could deny its NULLs](v2-page-denies-nulls.md)
- [The time zone ROC was refused](zone-roc-refused.md)

## `format.codec`

- [An archive passed with LZ4 pages that Spark cannot read](bare-lz4-block.md)
- [Spark's LZ4 page with a large value was called damaged](spark-lz4-large-value-refused.md)

## `format.csv`

- [A gzip header's own checksum was not tested](gzip-header-checksum.md)
- [COPY's text format passed as CSV](text-format-passes-as-csv.md) (**left open**)

## `format.parquet`

- [A large `jsonb` value exhausts the heap](large-jsonb-exhausts-heap.md) (**left open**)
- [Three things took a worker's memory outside its budget](worker-memory-outside-the-budget.md)

## `input.database`

- [A release of an absent table printed a script for lost rows](absent-table-relicenses-lost-rows.md)
- [A repeated API request released a table on the slices of a check that had been given up](api-check-reuses-old-slices.md)
- [An audit gave VERIFIED to a table of which it knew nothing](audit-verifies-unknown-table.md)
- [An array of boxes was split at its commas](box-array-is-split-at-commas.md)
- [A bundle holds a table's slices unencrypted](bundle-shows-slices.md)
- [`check` passed although a table held an accepted loss's last copy](check-passes-table-with-accepted-loss.md)
- [A compaction stranded a table's top-up](compaction-strands-verified-table-top-up.md)
- [A composite with an inet field was refused](composite-with-printed-field-is-refused.md)
- [The script always failed on a table whose rows refer to each other](delete-script-fails-under-own-foreign-key.md)
- [A deleted row blocked the rest of its slice](deleted-row-blocks-its-slice.md)
- [A disconnected standby could carry a deletion to the archive](disconnected-standby-decodes-deletion.md)
- [Different stored values were read as one](distinct-json-and-texts-collide.md)
- [The DROP script followed a renamed schema](drop-follows-schema-swap.md)
- [The drop script did not see a deadlock through a third session](drop-misses-longer-deadlock.md)
- [The drop script gives up beside an autovacuum if its user lacks rights](drop-needs-lock-rights-beside-autovacuum.md)
- [The drop script gave up beside an autovacuum](drop-never-cancels-autovacuum.md)
- [The script could not drop a partition of a table that a foreign key refers to](drop-script-fails-under-foreign-key.md)
- [A guarded DROP took committed rows of a new subpartition](drop-takes-rows-of-new-subpartition.md)
- [A table that was once seen empty cannot be topped up beside a deleted row](emptied-table-blocks-top-up.md)
- [After an erasure, a late row in a table had to be exported alone](erasure-blocks-table-top-up.md)
- [A fail-over to another address stranded a half-deleted table](failover-to-new-address-strands-table.md)
- [A repeated verify took over an earlier run's slices](faster-verify-takes-stale-slices.md)
- ["Too many connections" failed a release at once](full-mysql-is-no-outage.md)
- [A long statement never ended in a full pool](full-pool-cuts-long-count.md)
- [A row that did not fit the heap was refused without its key](huge-database-row-is-not-named.md)
- [A lasting error was retried as an outage](invalid-date-bound-looks-like-outage.md)
- [The test of MySQL's JSON stalled on a large document](json-search-stalls-mysql-read.md)
- [MySQL took minutes for JSON with many dates as strings](json-with-many-dates-stalls-mysql-read.md)
- [A lagging standby gave VERIFIED](lagging-standby-is-verified.md)
- [Rows that named large objects were deleted without them](large-objects-are-not-compared.md)
- [A late row behind a stopped script could not be topped up](late-row-blocks-table-source.md)
- [A late row let a check pass over a last copy](late-row-lets-check-pass.md)
- [Late rows in a table hid the loss of released ones](late-rows-hide-lost-released-row.md)
- [A logical replica hid large objects](logical-replica-hides-large-objects.md)
- [A login was sent to a MariaDB whose certificate was not trusted](login-sent-to-untrusted-mariadb.md)
- [A long count never ended behind a balancer](long-count-never-ends-behind-balancer.md)
- [Lost keys hid a surplus row beside a table's top-up](lost-table-keys-hide-surplus-row.md)
- [MySQL prints some different values alike](mysql-prints-different-values-alike.md)
- [A column that the job began to compare was not compared](newly-compared-column-is-not-compared.md)
- [A script deleted equal rows in another shard's database](origin-script-deletes-in-other-shard.md)
- [A long JSON value was read as the empty text](oversize-json-reads-as-empty.md)
- [A partition's DROP deadlocked with a SELECT](partition-drop-deadlocks.md)
- [One foreign key needed a `--sql-allow` for each partition](partitions-multiply-allowed-key.md)
- [A paused worker kept its connection and lock](paused-worker-keeps-its-lock.md)
- [`plan` passed a job that no release could pass](plan-passes-unreleasable-job.md)
- [`plan` said nothing of what would stop a script](plan-silent-about-cascade.md)
- [A pooler passed a standby's rows off as the primary's](pooler-gives-standby-rows-as-primary.md)
- [A receipt named a server that had not given the rows](receipt-names-unread-server.md)
- [A release passed what its script would refuse](release-ignores-cascade.md)
- [A release took over an interrupted one's slices](release-reuses-stale-slices.md)
- [One unreadable table ended every shard's run](released-table-stops-other-shards.md)
- [A repeated request reused the slices of an abandoned one](repeated-id-reuses-old-slices.md) (**left open**)
- [Restarts of a read collected all slices from a stale clone](retries-pass-address-of-two-primaries.md)
- [A script reported a deletion that psql then rolled back](script-reports-deletion-that-is-rolled-back.md)
- [A script from a logical replica stopped on enums and domains](script-stops-on-other-type-numbers.md)
- [A second job licensed late twins if only its release named the table](second-job-licenses-twins-in-table.md)
- [A shard that named no table any more kept another shard from it](shard-without-a-table-keeps-its-claim.md)
- [A silent connection held a count for a day](silent-count-hangs.md)
- [A SQL_ASCII database was refused if a bound was not ASCII](sql-ascii-refuses-bounds.md)
- [A SQL_ASCII database was refused if a name was not ASCII](sql-ascii-refuses-names.md)
- [A released table passed under a job that read it otherwise](stricter-job-is-not-compared.md)
- [A table's alarm ended on another table's pass, or never](table-alarm-ends-wrongly.md)
- [Two shards that led to one table passed on a standby, or across a restart](two-shards-reach-one-table-across-a-restart.md)
- [An unreadable table stopped other shards' releases](unreadable-table-stops-other-releases.md)
- [After a wipe, a compaction blocks a table's top-up](wipe-and-compaction-block-table-top-up.md)
- [An xml value's declaration was not compared](xml-prolog-is-not-compared.md)
- [A range on a YEAR column hid rows](year-range-hides-rows.md)
- [A zero date in the range's column blocked a release](zero-date-blocks-release.md)

## `input.delta`

- [A checkpoint voided a verdict (fixed in part)](checkpoint-voids-verdict.md) (**left open**)
- [Spark could not open a released Delta table](delta-bad-remove-path.md)
- [delta-rs read NULL for a released column](delta-case-variant-column.md)
- [Spark padded the texts of a released CHAR column](delta-char-is-padded.md)
- [delta-rs skipped files without bounds for a column](delta-column-without-statistics.md) (**left open**)
- [A table with coordinated commits could be read at an old version](delta-coordinated-commits.md)
- [An empty partition value passed for NULL](delta-empty-partition-is-null.md)
- [Spark read a default where the source had NULL](delta-exists-default.md)
- [Delta's `_last_checkpoint` hid rows from Spark](delta-hint-hides-rows.md) (**left open**)
- [delta-rs could not scan a list whose struct had changed](delta-list-struct-gains-field.md)
- [A Delta column of only NULLs was refused for its bounds](delta-null-bound-of-empty-column.md)
- [Delta partition values passed although no engine could parse them](delta-partition-spelling.md) (**left open**)
- [An audit counted rows that Spark had deleted](delta-removal-under-other-spelling.md)
- [delta-rs filtered by another column's values](delta-reused-name-filter.md)
- [A Delta table passed although delta-rs drops its live rows](delta-vector-on-batches.md)
- [A widened float lay above its bound](delta-widened-float-bound.md)
- [A renaming in a table stopped its audits (fixed in part)](evolved-table-stops-audits.md) (**left open**)
- [Spark missed rows through a generated Delta partition](generated-partition-unchecked.md)
- [A struct's new field stopped all audits](struct-field-stops-audits.md)
- [A table's metadata could exhaust a worker's heap](table-metadata-memory.md)
- [Three more tables passed although one engine fails on them](three-tables-fail-one-engine.md)
- [False statistics of an uncompared column hid compared rows](uncompared-statistics-unchecked.md)
- [An uncompared struct with a variant refused its table](uncompared-struct-with-variant-refused.md)
- [A zoneless partition beside a range gave Spark extra rows](zoneless-partition-beside-range.md)

## `input.iceberg`

- [A catalog's expired token counted as an outage](catalog-expired-token.md)
- [pyiceberg's filters missed rows with a default](iceberg-default-filter.md) (**left open**)
- [A NULL in a required field passed](iceberg-null-in-required.md)
- [pyiceberg read a NULL list of structs as empty](iceberg-null-list-of-structs.md)
- [pyiceberg's filters failed on a widened column](iceberg-widened-int-filter-fails.md)
- [Wrong totals in a summary refused a sound table](iceberg-wrong-totals.md)
- [pyiceberg read a partition of zero as NULL](iceberg-zero-partition-is-null.md)
- [An audit passed a damaged Puffin footer](puffin-footer-unread.md)
- [A table passed that Spark cannot scan for its names](reserved-column-names.md)
- [An Iceberg file of UUIDs from one half passed, although Spark's `DELETE` drops it](uuid-range-drops-a-file.md)
- [Iceberg's claims about a variant, and beside it, were unchecked](variant-claims-unchecked.md)
- [A table that passed with a warning was damaged by an ordinary deletion](warned-table-damaged-by-a-deletion.md) (**left open**)

## `input.table`

- [pyiceberg kept deleted rows in the partition NaN](deletes-beside-nan.md)
- [pyiceberg applied old deletes to a file that was added again](deletes-of-a-file-added-again.md) (**left open**)
- [delta-rs read 9999 as 1816](delta-int96-overflows.md)
- [Filters missed NaN in a released Delta table](delta-nan-above-bound.md)
- [Spark failed on a released column without a type](delta-null-typed-column.md)
- [Spark failed on released lists in the two-level layout](iceberg-legacy-lists.md)
- [Spark read 1970 from a released Iceberg table](iceberg-millis-timestamps.md)
- [Spark could not read a released Iceberg int](iceberg-small-unsigned.md)
- [No lookup by UUID found a released row](iceberg-uuid-bounds-signed.md)
- [An imported file with a further column passed](imported-file-with-unmapped-column.md) (**left open**)
- [pyiceberg read a renamed inner field as NULL](renamed-field-within-two-lists.md)
- [Spark filled a NULL struct from its partition](struct-of-partitions.md)
- [Spark failed on encodings and codecs of released tables](table-encodings-and-codecs.md)
- [Filters missed old days and odd partitions](table-odd-days-and-partitions.md)
- [A sound table was refused because a listing lacked one file](unlisted-table-file-refused.md)

## `job`

- [An unfinished batch above the shards passes](batch-above-shard-lacks-success.md)
- [A dead dynamic overwrite passed for a finished export](dead-dynamic-overwrite-passes.md)
- [A source in a bucket with a dot in its name could not be released](dotted-bucket-stops-gate.md)
- [An empty staging folder above a local source went unseen](empty-staging-above-source.md)
- [`erase --gone` missed a tenant as the audit had named it](gone-misses-tenant-as-audit-names-it.md)
- [`erase --match` dropped a column without a heading](match-drops-unnamed-column.md)
- [`erase --match` read NULL as the empty text](match-reads-null-as-empty-text.md)
- [`erase --match` trimmed a tenant into another](match-trims-to-another-tenant.md)
- [A NUL in a key made a list name another file](nul-in-key-names-other-file.md)
- [A CSV file lost its first lines, in a pipe or above its header](piped-csv-loses-first-lines.md)
- [A quoted heading shifted a count file's columns](quoted-header-shifts-columns.md)
- [An RDS export passed though no report spoke of it or of the table](rds-report-omits-table.md)
- [Eight requests of a reader silenced the leader](reader-silences-leader.md)
- [`_temporary/` was missed if a wave named the shard's folder outright](temporary-above-top-folder.md)
- [A wave that was not exported yet was read from its database](unexported-wave-reads-database.md)
- [A batch without `_SUCCESS` passed if `{*}` matched the batches](wildcard-batch-lacks-success.md)

## `ledger`

- [A checkpoint without a position was dropped as damaged](checkpoint-without-position-dropped.md)
- [Four decisions searched a message](decisions-search-messages.md)
- [`release` passed although its listing showed a removed archive file](dropped-listing-release.md)
- [An edit let a check pass on a live archive with a bad file](edit-clears-unread-check-passes.md)
- [Of two equal audits at once, one was refused](equal-audits-refused.md)
- [Forgetting one job broke the runs and requests of others](forget-breaks-other-jobs.md)
- [Forgetting one job voided every verdict of every job](forget-voids-other-jobs.md)
- [`history` skipped events between two pages](history-skips-release.md)
- [An interrupted `verify` let an erasure close on a stale mark](interrupted-verify-closed-erasure.md)
- [A listing with very many changes was never recorded](many-changes-never-void.md)
- [Lists of misplaced rows voided each other for ever](misplaced-lists-void-each-other.md)
- [A restored release of 0.3.0 could not be audited](old-bundle-loses-its-terms.md)
- [An older release wrote to a newer state, and its release was lost](older-build-writes-newer-state.md)
- [A check of files that were released under fewer columns protected nothing](permit-after-narrower-release.md)
- [A later `release --live-rows` saved the first receipt](receipt-keeps-the-first-licence.md)
- [Two revoked callers could still release together](revoked-callers-release-together.md)
- [A new leader raised a false rollback alarm after an upgrade](timelines-differ-after-upgrade.md)
- [After two upgrades, a verdict escaped `verify-again`](two-hop-verdict-not-judged-again.md)
- [A verdict was recorded although its second listing was dropped](verdict-without-second-listing.md)

## `load`

- [A drill-down's first lookups and first join were made twice](first-lookups-are-made-twice.md)

## `log.local`

- [The advice for a damaged state left the bundles out](damaged-state-advice-drops-releases.md)
- [A backup that had been tried out replaced a newer state unnoticed](drilled-backup-moved-back.md)
- [A rollback under `--state` went unnoticed](known-k2-rollback.md)
- [Two machines voided each other's verdicts for ever](machines-void-each-other.md)
- [A state without its ledger files started anew](missing-ledger-files-start-anew.md)
- [A release ran where the witness was out of reach](release-without-its-witness.md)
- [The witness missed a rollback to an earlier version at an earlier path](witness-after-an-early-move.md)
- [The witness missed a rollback of another account's commands](witness-of-another-account.md) (**left open**)

## `log.raft.admission`

- [A newcomer that listed only itself was advised to recover, and that shut the live cluster](newcomer-recovers-over-live-cluster.md)
- [A recovery dropped the log of a paused node](recover-discards-paused-newest-log.md)
- [A name that was left out of `--controls` founded a cluster of two](two-nodes-found-a-cluster.md)

## `log.raft.ratis`

- [A follower looked healthy before it had caught up](healthy-before-caught-up.md)

## `log.raft.replica`

- [In a recovered cluster, a wiped node printed no code to vouch for](blank-node-prints-no-code.md)
- [A change of the members blamed a sound work store](change-of-members-blames-work-store.md)
- [Nodes of two releases ran together](cluster-up-mixes-releases.md)
- [A damaged member list spread to all disks](damaged-member-list.md)
- [One failed read could delete a sound part of the log](failed-read-deletes-segment.md)
- [Connections that a firewall had forgotten stopped a majority](forgotten-log-connections.md)
- [A heartbeat that a partition had held made a lagging follower look healthy](held-heartbeat-ends-rejoining.md)
- [An old majority answered reads after a recovery](k14-old-majority-after-recovery.md)
- [A replaced machine formed a second majority](k14-replaced-machine-returns.md)
- [A follower that stored entries and applied none went unnoticed](k24-follower-applies-nothing.md)
- [An old leader stayed behind for good](k25-old-leader-stays-behind.md)
- [Closing Ratis could hang](k26-close-hangs.md)
- [No leader was elected on a busy machine](k43-no-election-on-a-busy-machine.md)
- [Old disks passed unremarked if the marks were gone too](known-k13-old-disks.md)
- [No answers after a fail-over while the work store takes no writes](known-k22-no-answers.md) (**left open**)
- [A mark that landed after a wipe could hide a release](late-mark-after-wipe.md)
- [A late write lowered a mark](late-mark-forgets-release.md)
- [Old marks that landed after a wipe passed for the latest](late-marks-of-two-nodes.md)
- [A leader that alone has lost the work store keeps leading](leader-cut-from-store-keeps-leading.md)
- [A leader resigned when its follower was late by 0.6 s](leader-resigns-at-a-hitch.md)
- [One death in a change of the members silenced the cluster](leaver-with-best-log-silences-cluster.md)
- [A new cluster of one control node asks for a recovery](lone-node-elects-itself-before-joining.md)
- [A lone control node on an old disk opened after a few restarts](lone-node-outgrows-its-mark.md)
- [A test took marks without anchors for complete ones](marks-test-takes-adrift-marks.md)
- [An old node advised a second recovery](old-node-asks-for-second-recovery.md)
- [Three old nodes signed a release after a recovery](old-nodes-release-after-recovery.md)
- [An earlier release set an upgraded log aside as damaged](old-release-discards-upgraded-log.md)
- [On a new work store, the other control nodes opened without the one that had `--recover`](peers-open-without-recovering-node.md)
- [A change of the members outlived its caller](queued-change-outlives-its-caller.md)
- [`--recover` with the reason of the last recovery was dropped on a new work store](recover-with-same-reason-is-dropped.md)
- [A recovery on a new work store went back to epoch 0](recovery-ignores-given-up-epoch.md)
- [A recovery from empty disks waits for every node (open)](recovery-of-empty-majority-waits.md)
- [A recovery opened with an empty ledger](recovery-opens-empty.md)
- [A node with a relative folder took no snapshot](relative-dir-never-catches-up.md)
- [A release passed without its high-water mark](release-without-mark-is-forgotten.md)
- [A revoked control node silenced every restart after a wipe](revoked-node-blocks-restarts.md)
- [A second failed load deleted the log that the first had set aside](second-failed-load-deletes-log.md)
- [An old node accepted a second recovery, which shut the live cluster](second-recovery-drops-releases.md)
- [Old disks passed while the work store was slow](slow-store-old-disks.md)
- [A slow work store kept a majority silent](slow-store-restart.md)
- [On a slow work store, a gate made the leaders swap and did not end](slow-store-swaps-leaders.md)
- [Five nodes stayed silent although one reached all](star-cut-silences-five.md)
- [A superseded node that lacked a mark and a peer advised `--recover`](superseded-node-advises-recovery.md)
- [A superseded node dropped `--recover` without a word](superseded-node-drops-recover-in-silence.md)
- [Of two recoveries, the empty one could win](two-recoveries-discard-newest-log.md)
- [Marks that were denied counted as absent](unreadable-marks-old-disks.md)
- [A node with another work store led](wrong-work-forgets-release.md)

## `reconcile`

- [Long offending keys killed every control node in turn](long-keys-kill-cluster.md)

## `row`

- [`explain` rejected a key as `offenders` had printed it](explain-rejects-far-year.md)
- [A timestamp beyond the calendar crashed commands](far-timestamp-crashes.md)
- [A `jsonb` key was listed as another value](jsonb-key-is-listed-as-another.md)
- [Two keys had one text](two-keys-one-text.md)

## `rules`

- [A contradicted release passed once one of its files was gone](contradiction-forgotten-after-deletion.md)
- [An edit let `audit` pass the loss of a released column](edit-uncompares-released-column.md)
- [An optional column in a half-deleted release's folders passed for NULL](half-deleted-optional-folder-column.md)
- [A list's completeness was decided outside `rules`](k20-list-decided-outside-rules.md)
- [A late row was refused beside the first slices of a release](late-row-beside-returned-slices.md)
- [Restoring an older bundle made an older release the last](old-bundle-displaces-newer-release.md)
- [A restore dropped the third receipt of a release](restore-drops-latest-receipt.md)
- [A restore took a check from before the release for a later wave](restore-heeds-superseded-check.md)
- [`restore` merged releases that contradict each other](restore-merges-conflicting-releases.md)
- [Any edit of a source's settings excused its released files' columns](settings-edit-hides-folder-column.md)

## `rules.custody`

- [A reason alone waived a risk that nobody had seen](bare-waiver-answers-unseen-risk.md)
- [A release of 0.3.0 without terms protected no column](chain-on-old-release.md)
- [A waiver for one risk also answered the others](waiver-covers-another-kind-of-risk.md)

## `scale`

- [A scale run on a generated set admitted only one machine's worker](scale-run-used-one-worker.md)

## `scan`

- [A later year's schema stopped a released year's audits](later-rows-stop-audit.md)
- [A later struct field could shadow a listed one](range-passes-struct-case-twin.md)

## `store.local`

- [An archive on an overlay in memory was released](overlay-in-memory.md)

## `store.s3`

- [A credential helper that never ended held up every request](credential-helper-hangs.md)
- [An endpoint such as `http://minio_1:9000` crashed](endpoint-with-underscore-crashes.md)
- [A hedged write undid a later one](hedged-write-undid-a-later-one.md)
- [MinIO hides `a/b` beside an object `a` (narrowed, still open)](k09-minio-hides-file.md) (**left open**)
- [An access key without its secret gave way to the machine's role](key-without-secret-signs-as-machine.md)
- [A lifecycle rule with two prefixes was read by the wrong one](lifecycle-rule-with-two-prefixes.md)
- [On MinIO a copied multipart object was refused as corrupt](minio-copied-multipart-refused.md)
- [A folder behind a plainly named object passed on MinIO](minio-folder-names-pass.md) (**left open**)
- [On MinIO each listing asks about every plainly named file (halved, still a cost)](minio-listing-asks-for-each-file.md)
- [On MinIO a listing could end after two pages](minio-listing-ends-early.md)
- [On MinIO the listing threw away files that it was shown](minio-paging-drops-files.md)
- [On MinIO an object with gaps in its part numbers was refused](minio-part-numbers-with-gaps.md)
- [On MinIO a range could start with a gap](minio-range-start-refused.md)
- [On MinIO a large sibling folder refused every shard](minio-sibling-folder-refused.md)
- [On MinIO a move to a cold tier hid the expiry after it](minio-transition-hides-expiry.md)
- [A folder that is named by a UUID stayed hidden on MinIO](minio-uuid-folder-hidden.md)
- [Five of Amazon's ten checksums were ignored](newer-checksums-ignored.md)
- [The limit of ten minutes came late, and could end a healthy read](outage-limit-ends-late-or-early.md) (**left open**)
- [A pod signed as its machine](pod-signs-as-its-machine.md)
- [A profile's role was asked of the process's endpoint](profile-role-asks-other-endpoint.md)
- [Behind nginx, SeaweedFS got none of its precautions](proxied-seaweedfs.md) (**left open**)
- [`bytesFetched` left out repeated reads](repeated-reads-uncounted.md)
- [A running worker never read a profile's corrected keys](rotated-keys-never-reread.md)
- [A deleted file stayed listed beside a sibling folder on SeaweedFS](seaweedfs-deleted-sibling-stays-verified.md)
- [A disabled rule goes on deleting on SeaweedFS](seaweedfs-disabled-rule.md)
- [SeaweedFS keeps files from its listing (narrowed, still open)](seaweedfs-hides-folders.md) (**left open**)
- [A key that SeaweedFS files beyond its range went unseen](seaweedfs-key-filed-beyond-its-range.md)
- [On SeaweedFS an archive that expired the next day was released](seaweedfs-lifecycle-unseen.md)
- [A live archive on SeaweedFS was refused for a file that was merely new](seaweedfs-live-archive-taken-for-hidden.md)
- [A file on SeaweedFS kept a lifetime that no rule showed](seaweedfs-moved-file-keeps-ttl.md)
- [A key from before and after versioning refused its side](seaweedfs-overwritten-key-refused.md)
- [SeaweedFS's own lifetimes are taken for "never" (open)](seaweedfs-path-ttl-unseen.md)
- [An archive under a replaced rule was released on SeaweedFS](seaweedfs-replaced-rule.md)
- [SeaweedFS deleted a repaired archive file before `keptUntil`](seaweedfs-rewritten-file-expires-early.md)
- [SeaweedFS rounds a rule's days down](seaweedfs-rounds-lifetime-down.md)
- [A key that SeaweedFS had filed twice hid a file](seaweedfs-twice-filed-key-hides.md)
- [No job could run on a versioned SeaweedFS bucket](seaweedfs-versioned-bucket-refused.md)
- [On versioned SeaweedFS a listing of 40,000 folders did not end (narrowed)](seaweedfs-versions-stall-listing.md)
- [A write that may be sent only once was repeated after a 503](single-write-is-repeated.md)
- [An unknown part of a lifecycle rule counted as harmless](unknown-lifecycle-form-passes.md)
- [Listing a versioned MinIO bucket took quadratic time](versions-listed-from-folder-start.md)

## `worker`

- [Finished jobs fill a worker's heap](finished-jobs-fill-worker.md)
- [A large file from S3 is mapped into memory whole](k30-worker-memory.md) (**left open**)
- [Reports that the leader refused for their size were sent again for ever](large-report-retried-for-ever.md)
- [`verify` hung after a shortage of file descriptors](verify-hangs-after-descriptor-shortage.md)

## `worker.custody`

- [No task looked for a file at the border of two ranges](file-at-a-ranges-border.md)
- [An audit started although an archive object was in cold storage (partly fixed)](k41-cold-object-unseen.md)
- [A table's log stopped only the range in which it lay](table-log-in-another-range.md)

## `worker.listing`

- [Very long paths made a process with a small heap crawl](long-paths-fill-small-heap.md)

## `worker.runtime`

- [One refused write stopped a worker for good](full-work-store-poisons-worker.md)

## `workstore`

- [A bundle left out large key indexes](bundle-leaves-out-large-key-runs.md)
- [A failed task's large buffers stayed in memory until a collection](failed-task-drops-its-buffers.md)
- [A worker's full disk was reported without its folder](full-spill-disk-names-no-folder.md)
- [A deletion that landed late destroyed a release's manifest](late-delete-loses-manifest.md)
- [A restore dropped key indexes of over 64 MB](restore-drops-large-key-runs.md)

## Without a test in Java

- [A worker whose S3 endpoint went empty after its admission voided verdicts](admitted-worker-goes-blind.md)
- [Advised acts could not be run as printed](advice-cannot-be-run.md)
- [Three answers of stores that were misread](answers-of-outside-stores.md)
- [An audit advises deleting a released top-up (open)](audit-advises-deleting-released-top-up.md)
- [A failed audit also named a sound tenant (open, seen once)](audit-names-tenant-of-open-erasure.md)
- [A damaged export was taken for a damaged archive](bad-export-taken-for-bad-archive.md)
- [One worker with wrong keys stalls two sound ones](bad-keys-stall-sound-workers.md)
- [A control node without its folder accepted a revoked one](blank-node-accepts-revoked-one.md)
- [A fault run's operator left the blanks of a job without files](blanks-of-ballast-refuse-certificate.md)
- [A sound worker of a large fleet could be called slow](busy-worker-called-slow.md)
- [A renamed column escaped the rule for chained jobs](chain-after-column-renamed.md)
- [A rotten archive counted as whole for a source that was deleted on a check](chain-ignores-refused-archive-file.md)
- [The chain rule missed a column's folder in another letter case](chain-misses-lowercased-folder.md)
- [Two Delta tables passed that delta-rs cannot open](delta-bounds-that-delta-rs-cannot-parse.md)
- [One worker without rights refused every shard](denied-worker-refuses-every-shard.md)
- [A short lack of file descriptors ended a control node's API for good](descriptor-shortage-ends-api.md)
- [A worker that was set aside released a source whose real archive was empty](empty-archive-outage-frees-worker.md)
- [An outage that had ended failed a later check](ended-outage-fails-check.md)
- [A worker that a check set aside had already answered for the archive's expiry](expiry-asked-before-views.md)
- [`explain` did not find an escaped key in its table](explain-misses-escaped-key.md)
- [A look that failed on every node cleared a worker on an older copy](failed-look-clears-stale-worker.md)
- [A worker whose endpoint led to two copies had a shard released](flapping-worker-releases.md)
- [A leader that saw the source but could not reach the archive stalled a lone worker](half-walled-leader-stalls.md)
- [An archive whose folders had another name than their column could not be migrated](hive-archive-cannot-migrate.md)
- [A release of thousands of shards exhausts a very small heap](large-release-fills-tiny-heap.md) (**left open**)
- [A leader that found the whole input empty had no vote](leader-sees-an-empty-store.md)
- [A lone worker was never admitted again if the leader could read only one side](lone-worker-stays-suspect.md)
- [A cluster refused the bundle of a job with a large map](map-bundle-refused-by-cluster.md)
- [A worker without a nested mount passed a shard](nested-mount-false-verified.md)
- [A job that 0.3.0 only verified blocks another's release](old-replica-job-blocks-release.md)
- [A power loss emptied the files of `release --out`](out-files-empty-after-power-loss.md)
- [An outage left a lone worker's word on expiry unconfirmed](outage-drops-leaders-expiry.md)
- [A redaction of two columns could not be carried out column by column](redaction-column-by-column.md)
- [One worker's word that the archive never expires was believed](replica-without-expiry-rule.md)
- [A lock file that came and went had sound workers set aside](reused-name-blames-sound-workers.md)
- [A rollback that takes the witness along hides a forgotten release](rollback-with-witness-forgets-release.md)
- [The documented policy did not let SeaweedFS list](seaweedfs-documented-policy-denied.md)
- [A leader whose store answered slowly had no vote](slow-leader-has-no-vote.md)
- [A worker on an older copy misses a late file](stale-worker-misses-late-file.md)
- [A worker on an older copy of a bucket outvoted the sound ones](stale-worker-outvotes-sound-ones.md)
- [Once a top folder was empty, a worker on an older copy had the sound ones set aside](stale-worker-wins-once-source-is-deleted.md)
- [A stall of the real store left the gate to a lone worker on an older copy](stall-frees-lone-stale-worker.md)
- [A stall of the real store admitted the workers that saw another](stall-readmits-stale-worker.md)
- [An export that was copied in under temporary names stopped the checks of other shards](temporary-names-refuse-checks.md)
- [The source's units did not reach its table](units-do-not-reach-the-table.md)
- [A worker without the archive's mount made equal sides a MISMATCH](unmounted-worker-false-mismatch.md)
- [A source passed as its own archive](unmounted-worker-releases-only-copy.md)
- [The upgrade step for Spark intervals was refused after a release](upgrade-step-for-intervals-is-refused.md)
- [Without AVX, the trial of the vector test of UTF-8 took ten CPU seconds](utf8-trial-without-avx.md)
- [The cure for a table's UUID bounds rewrote no file](uuid-advice-rewrites-nothing.md)
- [A leader behind a firewall stalled a lone worker's audit](walled-leader-stalls-lone-worker.md)
- [A worker that lost sight of its bucket during an audit voided every verdict](worker-goes-blind-after-look.md)
- [Workers on one older copy confirmed each other's listings](workers-share-an-older-copy.md)
- [Steady writes hid that a worker read a replica which had missed a deletion](writes-hide-stale-worker.md)
- [A worker with a wrong endpoint voided every verdict](wrong-endpoint-worker-voids.md)
