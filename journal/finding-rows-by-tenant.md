# Finding rows by tenant

## The problem

A proof picks rows by files or keys, and the digest decides. `erase --gone --match` makes a record that no such pick gives: some tenants as they are now, and the others without their late rows.
Of 32 orders of a certificate, late rows, an acceptance and a release, eight failed an audit of a sound archive, and six still did at their end.

| Option | Why it lost or won |
|---|---|
| Let the earlier obligation's files prove it, as 0.7.0 did | That passed the loss of the accepted rows. |
| Give the record the files of its acceptance | Unchanged files would prove it even if another tenant had lost rows. |
| Store a pick for each group of tenants | It needs a new format, and would keep the tenants' names in the ledger. |
| **Hold its tally against sums by tenant and file** | Chosen. Each tenant needs some files whose rows give its digest. It replaces the top-up's rule of all later rows or none. |

The search tries about 65,000 sums for a tenant, smallest side first, so a chance fit of a 128-bit sum stays negligible. Known keys take the earlier rows out of it.
It gives no pick, so `erase` still needs the other tenants' late rows verified first.

## Without a tally

| Option | Why it lost or won |
|---|---|
| Store a tally at the gate | Each shard would read a part of each archive scan: 70 million reads for 10,000 shards and 7,000 scans. That is a calculation, and it was not built. |
| Count the source's tenants | If the source is still there, the rows should be restored from it. |
| **Go by the verdict's manifest** | Chosen. If every file outside the named tenants' folders has its bytes still, no other tenant has lost a row. |

The rows at the manifest's paths then give the other tenants' digests, and what is missing is booked on a named tenant, whom the acceptance replaces anyway.
This does not help a table, an archive that mixes tenants in its files, or one that has been compacted, moved or erased from since the gate.
