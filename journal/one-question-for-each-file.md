# One question for each file

Two shortcuts on Amazon could give a wrong pass. Both were found by reading, and shown on the server that imitates Amazon. Nothing ran on Amazon itself.

## An answer that was thrown away

A file that no rule covered, or only [one that acts after `keptUntil`](expiry-by-the-rules.md), took its date from the rules. The gate later came to send a HEAD for each file's
[encryption key](keys-and-replicas.md), through another method, which ignored `x-amz-expiration`. Amazon's guide says that a changed or deleted lifecycle configuration takes minutes to reach all its systems.
It also says that scheduled objects are unscheduled once a rule is disabled, "after a small delay". In between, only the file's own answer can show the old date.

A store now has one question, `Retention.ask`, whose answer has the date and the key. What the rules and a manifest page suggest without a request is a separate thing, a *presumption*.

| Who asks | Which files | Requests for 400 files on one page |
|---|---|---|
| `check` and `release` | Each, once | 400, as before |
| A certificate or an audit | The first and last of each key on a page, and those between if either answers otherwise than was presumed. Until now only another key counted there, and not another date. | Under 10, as before |
| An audit one of whose reads has announced a date that is too early | Each, once | 400 |

An audit's GET has the header too. There were four ways to use it.

| Option | Why not |
|---|---|
| Send a HEAD for each file in every audit | It doubles a full audit's requests, and multiplies those of `--reread 4%` by 26. |
| Put the date on the manifest page | The signed page would then change with every edit of a rule. |
| Leave the key off the page of such a file, so that nothing is presumed of it | An operator who adds `keptUntil` after the first `verify` would pay a request for each file at every later certificate. |
| **A scan's result has the earliest date that it saw** | Chosen. It is one optional field, and only decides whether each file is asked. So an old scan's date can cost requests, but never fails an audit. |

If all of Amazon's answers show the new rule while a deletion under the old one is still under way, no request can tell.

## Another job's archive

A gate took the recorded keys of every other archive. We first thought that few gates rely on one, and that those could simply ask each file. That was wrong:
since [no guess excuses a source](no-guess-at-the-gate.md), every gate proves every other table's rows at their home.

The costs are computed from 5,500 requests a second for a prefix, and $0.40 for a million.

| Option | A small gate beside a million files | Among 100 jobs, with 165 million such files | What can still pass |
|---|---|---|---|
| Recorded keys, as before | About 4,000 HEADs | Two for each page | Any last copy of the files with a dead key |
| Ask each file at every gate | 3 minutes more, and $0.40 | $66 for each gate | Nothing |
| **Ask each file if the deletion can destroy a value** | As before, unless it can | The same | See below |

`LastCopyRule.mayDestroyValues` decides. A deletion can destroy a value if the job keeps its archive for a shorter time than the rows are owed, or its source has `uncompared` columns, `nulls`, `units`, merged `names` or a CSV dialect.
Otherwise the job's own archive, whose files are all asked, keeps everything that the source's files contain, under whatever names. Only the names of those files can then hold an owed column.
As a precaution, each file is also asked if all of the job's columns are owed ones, which is what such a rewrite leaves. So it is when a release decides whether an obligation moves, and before a list lets a repair remove rows.

**One case is left, and it is a choice.** A rewrite has moved an owed column into names of files or folders, and has also renamed or added a column. The first archive still lists all its files, but a few have a dead key or an early date
that no witness shows. A request could tell, so it is a known issue. To close it, `mayDestroyValues` would have to return true, at the price in the table's second row. Every store but Amazon's pays that price already.

## Many files

The leader holds at most 64 tasks for a node, each with the node's hash and the shards' numbers. A result has one date for each shard and one refusal. A worker holds 40,000 files at a time.
A task has about 16 pages until there are 64 tasks, and grows from there: 20 million files give each 310,000. It keeps no progress, so a lost worker's share is asked again.
`KeysAndReplicasTest` runs a gate on 48 pages, in three tasks. No test runs one on more than 40,000 files.

The simulated load charges HEADs by the flag in the real leader's task, so it follows these rules. Its tables are kept whole, so its figures do not change.
