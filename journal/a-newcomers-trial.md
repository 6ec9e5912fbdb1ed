# A newcomer's trial, and the manual's last reading

## The trial

Can somebody work from [the rewritten manual](a-manual-by-task.md) alone? The newcomer was a model that had seen nothing of the project, and no person has tried. It read the README, `CONTRIBUTING.md` and 15 pages
before its first command, which few people would do. Its data was 1,200 sound rows in three shards, in local folders. So the trial says nothing about S3, a REST catalog, a database or a repair.

| Task | Result |
|---|---|
| Verify, release, audit, erase a tenant and audit again, with `--state` and on a local cluster | Finished unaided, without a refusal |
| Verify, release and audit an Iceberg table | Finished unaided, on a table that Spark wrote with a Hadoop catalog |
| Find where a release is decided, and where a new kind of input goes | The architecture's last table named both classes correctly. |

| What tripped it | What changed |
|---|---|
| It first tried to make the table with pyiceberg's SQL catalog, and was stopped only by a missing Python module. The manual did not say that such a catalog is not read, or that a table may be local. | The page on tables says both. |
| The example of `bundle` failed, since nothing on its page had made the file `passphrase`. | The page says to make it first. |
| `erase` reported "2 obligations" for one shard with one release. | The manual says that a released shard usually has two. |
| An audit listed one of three verified shards. | The manual says that shards which owe nothing are left out. |
| `init` named two different jobs `archive-check`, while the manual asks for one ledger. | The manual says to give each job its own name, since the second is taken for an edit of the first. |
| The manual and `erase` both gave `withdraw --id ID` without the `--reason` that it needs. | Both have it now. Three refusals still leave it out. |

## The last reading

The same model then compared the manual and the changelog with their texts from before the cut. These had been lost, and are back:

- The argument for each remaining risk, which now has [an entry of its own](what-nothing-can-tell.md).
- Three risks: a change between the release and the deletion, a column that lies only in names, and commands that ran without the witness.
- Two limits of the first two promises, and the assumption about the names in `at`.
- The way to finish a database's deletion after the loss of the work store, and the meaning of `bytesFetched`.
- Three kinds of doubted early release, and the step for a released archive on SeaweedFS.

One claim was false: the audit of a bundle signs no record. The script in `evidence.md` passed as written on the `v3` certificate of a top-up.
The options, fields and codes that the pages name were searched for in the sources, and most numeric limits were compared with their constants. Claims about behaviour were compared only with
the earlier text, the later commits' messages and the trial's output. To make room, the architecture's diagram and some repeated examples went, and the gate's four conditions became a link.
