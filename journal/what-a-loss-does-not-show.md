# What a lost manifest does not show

Two steps took "I cannot tell" for an answer.

## A gate voided other jobs' lists

A fault run wiped the work store, and then another job's gate voided two MISMATCH lists, which promise 3 forbids. A new obligation voids the lists of an archive that shares a file's bytes with its own,
and only the manifests have the checksums. If one was lost, the archives were taken to share a file.

| Option | Why it lost, or won |
|---|---|
| Take them not to share one | A copy's list would go on inviting the removal of owed rows. |
| Void only where both jobs have the same columns and key, as the advice does | Monthly jobs are all alike, so the needless voids would stay. |
| List the other archive, and read each file that has the size of one of ours | Among millions of files nearly every size recurs, so a gate would read a whole archive. |
| **Let the list stand, and add the advice to keep every listed row** | The verdict survives, and so does the precaution. The price is needless advice until that shard is judged again. |

## `forget` said that files were gone

It did so for a database's table, a lost manifest, a source that could not be listed, and a restored job without pins. Now workers look at the place that the certificate itself names. For a table, or without a
manifest, the job is listed and its digest is held against the certified one. Whatever still cannot be told is reported as that.

We considered letting `forget` withdraw a restore's blanks too. But a blank stands for a release that the ledger may have lost, and no look at the source can rule that out. The refusal now names all such shards, for one `withdraw`.
