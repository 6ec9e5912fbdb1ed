# Trying the upgrade with the real old programs

Written for 0.9.0.

## The problem

The fixtures hold one ledger of each format, but most were written inside a test, and only one is a cluster's, of ledger 2. No bundle of format 10 was kept at all.
Nor had anyone followed the changelog's steps from the start to the end.

## The trial

We built each earlier program from its commit. It verified five shards, released three, deleted two sources and a third of the other, certified a fourth shard, and left the fifth MISMATCH.
Where it could, it also released a top-up, closed one erasure and left another half done. Then the release archive of 0.9.0 took over, by the changelog's steps.

| Written by | Ledger | State and bundle | Cluster of three | Erasures and a top-up |
|---|---|---|---|---|
| `f9fe302` (0.1.0), `1098d63` (0.2.0), `22c1161` (0.3.0) | 1, 2, 2 | Yes | Yes | |
| `0bdfc5e` (0.4.0), `93b40ea` (0.5.0) | 3 | Yes | Yes | |
| `ece40947`, `7246d545` | 4, 5 | Yes | | |
| `bf020084` (0.6.0) | 5 | Yes | Yes | |
| `b7df7224` | 6 | Yes | | |
| `e55fe47e`, `74c7fc02`, `22b6322a` (0.7.0) | 7, 8, 9 | Yes | | Yes |
| `e9275759`, `84a5cb1f` (0.8.0) | 10, 11 | Yes | Yes | Yes |
| `1bc0cf70`, `4733ff5c`, `82025159` | 12 | Yes | Yes | Yes |

In each, the verdicts, the history's events and the public key were as before, and so were the obligations in the stories with erasures. After `verify`, the old certificate passed `check`, the half-deleted release was finished with `delete-released`, a further top-up passed,
and an audit found a planted loss. Each old bundle passed its audit once the open erasure was carried out, failed it after a loss, and was restored into an empty state. Each cluster lost its leader, gained a member and removed another.

Most of these ran on a build from before the last fixes. We repeated the clusters of `84a5cb1f` and `82025159`, and the states of `1bc0cf70` and `4733ff5c`, on `4e911d94`.

One more cluster of 0.8.0 had snapshots, 600 released shards, and the walk-through's job on MinIO and PostgreSQL. We upgraded it between a release and its deletion, and the rest of the walk-through passed.
With one worker, `check` exited with 3, as the changelog says. The demo and the walk-through also ran from the unpacked archive, and the demo from a clone of a `file://` URL.

## What it found

No program failed. The changelog had these faults, which the trial and a comparison of the two manuals showed:

- It saved the new bundle before the repeated release. A check or a certificate in between adds an obligation, so the client's checkpoint then refused that bundle.
- A repeated release needs a new certificate if the archive has changed since the first.
- It lacked the stricter rules for UUID columns and for sources of AWS keys, and asked for an `offset` that had become optional.
- It said nothing of which releases of 0.8.0 to doubt.

## Fixtures of 0.9.0

| Option | Outcome |
|---|---|
| Keep the trial as a test | It builds 17 programs, at 20 to 70 s each, and needs the repository's history. |
| Write the fixtures inside a test, as `StoredFormatsTest` does | That passes over the launcher, the bundle's ZIP file and a control node's folder. |
| **Have the launcher write them, by `scripts/write-fixtures`** | Chosen. The story of `KeptStatesTest` had no script, and was read back from the history of format 11. |

A reader passes over a field that it does not know, so a renamed field would vanish in silence. `LaterFieldsTest` therefore writes each kept entry and snapshot again, and demands every value.
To find what the fixtures lack, we listed the record components that an entry or a snapshot can reach, and took away those of 0.8.0 and those that a fixture names.
What is left are the fields of tasks, results and selectors, none of which records an obligation or an act.

The skipped cases of `StoredFormatsTest` (10) and `KeptStatesTest` (15) hide nothing. Each asks a format for something that came later, such as an erasure of format 6, but for six that concern only the doubts of format 9.
