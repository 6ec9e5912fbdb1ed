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
As a precaution, each file is also asked if all of the job's columns are owed ones, which is what such a rewrite leaves. So it is when a release decides whether an obligation moves, before a list lets a repair remove rows or is left standing, and where another job may owe equal rows.

**One case is left, and it is a choice.** A rewrite has moved an owed column into names of files or folders, and has also renamed or added a column. The first archive still lists all its files, but a few have a dead key or an early date
that no witness shows. A request could tell, so it is a known issue. To close it, `mayDestroyValues` would have to return true, at the price in the table's second row. Every store but Amazon's pays that price already.

## Many files

The leader holds at most 64 tasks for a node, each with the node's hash and the shards' numbers. A result has one date for each shard and one refusal. A worker holds 10,000 files at a time.
A part has about 16 pages until there are 64 parts, and grows from there: 20 million files give each 310,000. At first a part was one task, which kept no progress.
When all 64 share one prefix's 5,500 requests a second, each runs for an hour, so workers that live for ten minutes would never finish one.

| Option | Why it lost or won |
|---|---|
| Cut the node into small tasks, and run 64 at a time | The leader cannot tell how many requests a page needs. A certificate on Amazon would run thousands of tasks of a few dozen requests, each of which reads the whole node. |
| Use a scan's checkpoints | They carry a summary in the work store. Here the progress is one number. |
| **A task that has asked about 10,000 files says how many pages are done, and the leader sends the rest as a new task** | Chosen. By the figures above a task takes two minutes, or four at worst. Where several workers answer, the one that came least far counts. |

A task whose only answer so far is a refusal goes on to its last page, as before. No task follows a refused one, and an audit needs the later dates.
Each further task reads the node and the bucket's rules again. A new leader still starts the gate again.

The trial had real processes, and 45,000 files on a mock store that answered 1,000 HEADs a second. Its only worker was killed after every 25 seconds, and started again. Each row is one run of `check`.

| Version | Result | Kills | HEADs |
|---|---|---|---|
| 0.8.0 | No answer when it was stopped after 130 s | 4 | 115,209 |
| 0.9.0 | Passed after 69 s | 2 | 58,008 |
| 0.9.0, with an expiry on the last file but one | Refused after 51 s | 1 | 45,821 |

The mock was not taken for Amazon there, so both versions asked each file. On the imitation of Amazon, a gate in one process asked each of 45,000 files exactly once. `KeysAndReplicasTest` keeps that test, with 12,500 files.
Nothing ran on millions of files.

The simulated load charges HEADs by the flag in the real leader's task, so it follows these rules. Its tables are kept whole, so its figures do not change. It charges a part as one task.

## A second trial

A tester (a model) who had written none of this tried it on the imitation of Amazon.

| Tried | Result |
|---|---|
| A `verify` just before a repair, after the key of the other copy has died | [The old list stood](bugs/two-proofs-took-recorded-keys.md). Fixed. |
| Equal rows under two jobs, one of whose homes has a file with a dead key | [The gate passed](bugs/two-proofs-took-recorded-keys.md). Fixed. |
| A date that a read announces before a checkpoint | It is kept. |
| The same, when a later scan inherits the file | It was dropped, so an audit asked only witnesses. A scan now takes over its base's date. |
| A migration whose new archive has a file with a dead key | The release is refused. Once the obligation has moved, a third job's gate asks each file of the new home. |
| Nine mutants of `mayDestroyValues`, made by hand | The rule's own test had no case for `units`, CSV or a shorter time. With those, it fails for all nine. |

The tester found no way to close the case of a column in file names. A listing shows neither a file's key nor a change of it, and an answer that is kept from an earlier gate misses the very change in question.
The source cannot rule it out either: it may be any part of the archive, and a name may spell a value in any way. Asking each file only of small archives would pass the known issue's test, and leave the bug.
The same trust in witnesses covers equal rows whose two jobs give their columns different names.
