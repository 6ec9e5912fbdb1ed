# A list names exactly its rows, and belongs to the archive

Written for 0.10.0. It goes on from [erased-lists.md](erased-lists.md).

**Problem.** Testers showed nine ways in which a list of 0.9.0 freed the wrong row, or missed a row that was back. They have two causes. One entry served both to free a row and to know it again, although
the first must be narrow and the second wide. And a closed list was handed to jobs once, so it missed each job that had no part in the erasure.

## What an entry covers

`ListedRows` keeps the entries of 0.9.0, and adds *refinements*: one for each column of a range, and where keys repeat one for all former values. An open list frees a row only if those match. A closed list needs only the identity.

| Option | Why it lost or won |
|---|---|
| Add the range's column to the only entry | A row could return under another date. |
| Hash every column | Any migration that changes a column would end the list, and each look would read whole rows. |
| An entry for every column that could have a range | It would serve later jobs too, but costs 16 bytes for each number and date of a row. |
| A count for each entry, where keys repeat | Tasks hash their files independently, so the counts would have to be shared out first. A count by shard catches the same later twin, in the audit. |
| **Further entries, of which a job uses those that it can read** | Chosen. Old lists need no conversion. |

A refinement can also be *accepted*. That takes one row off a list without its namesakes, both for `erase --gone` and for the unselected rows that look like half-redacted ones.

## Whose list it is

`ArchiveLists` looks the closed lists up when they are needed: those of each job whose archive may share files with this one, whose rows have moved here, or whose archive this job has released. They only refuse.

A job that has no copy must still be able to accept a row.

| Option | Why it lost or won |
|---|---|
| It adopts a copy, which hides the list of that id | Once the keeper folds its lists, the copy no longer hides the original, and a sound audit fails for no visible reason. |
| Each acceptance changes every copy | A state of 0.9.0 in which only one job has accepted a row would newly fail. |
| It changes the keepers' copies | We built this first, and [a tester broke it](bugs/later-job-accepts-for-erasing-job.md) in two ways. |
| **It adopts a copy, whose pieces hide the same pieces of any borrowed list** | Chosen. Pieces keep their names when lists are folded. An acceptance is limited to its job's range. |

We first thought that a verdict could never outlast another job's closing, since the files change. A folder that is moved aside and back keeps its versions, so a first gate asks the lists too, where another job keeps any.

## Every audit asks the lists

A shard whose digest was an admitted record's used to need no look, so any error among the remainders could pass an erased row. `Examination` now asks for each shard that a closed list concerns.
That reads the key and the selecting columns of the shard's files once more, and hashes no whole row unless one is back. Its time was not measured.

It also turned two needless refusals of a top-up into failures of a sound audit, so a value that a later redaction has written is now [no return](bugs/second-redaction-looks-like-return.md).

## What 0.9.0 has freed

The plan was to doubt each row that an old list frees from a later release. But the manual tells the operator to release a waiting export during the erasure, so that would refuse sound states.
[Counting](bugs/list-of-0-9-0-has-freed-too-much.md) accuses none, and misses some.
