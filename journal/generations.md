# What voids a verdict, and what a verdict is bound to

Written afterwards, from the code. These were choices of the first design. The other options are reasoned here, and were neither built nor measured.

## The problem

A changed, late or removed file must void a verdict for good. There are 120 million files, a listing is no snapshot, and a verdict may
be on its way to the ledger while a change is being recorded.

## For good

| Option | Against |
|---|---|
| A verdict stands while the listing equals its manifest | A file that comes and goes would revive a certificate that had been reported void. |
| A void flag on the verdict | A verdict that is not yet committed has no flag to set, and would land after the change. |
| A generation for each shard, which only rises | **Chosen.** A change raises it whether or not a verdict stands. A decision or release counts only in its own generation, and a certificate names it. |

[The simulation](simulation.md#planted-bugs) catches a missing check of a decision's generation, and a recovery that raises none.

## Which shards

| An archive change voids | For | Against |
|---|---|---|
| The shards that the file's path names | Writers of other shards need not pause | A misplaced row can lie in any file, so a path proves nothing. |
| The shards whose rows the file holds | Exact | A listing, and so every `check`, would have to read each new file before it could answer. |
| Every shard | A listing alone decides | Writers must pause for the last listing before a release, and [a repair writes all verdicts again](idle-time.md#what-is-left). |

The last was chosen. Its cost is mostly the listing, since [unchanged chunks are not read again](tasks-by-hash.md).

## The manifest

A flat list of files for each shard would repeat the archive's 100 million lines 150 times, and would not fit in the ledger. So a manifest is a
shallow tree named by SHA-256: a page for each scanned chunk, one node for the archive that all shards share, and a root for each shard. A scan writes its
own page, so no task holds all files, and a verdict names only the root, the archive's node and the source's pages.

The price is that a root depends on the chunk bounds, and that the pages lie in the work store, which can be lost. That took
[rosters](released-rosters.md) to make good for a half-deleted source.

## A shard's life

```mermaid
stateDiagram-v2
    [*] --> PENDING
    PENDING --> VERIFIED: verify
    PENDING --> MISMATCH: verify
    PENDING --> REFUSED: verify
    REFUSED --> PENDING: the next verify
    MISMATCH --> VOID: a file changes, as in a repair
    VERIFIED --> VOID: a file or the job changes
    VOID --> PENDING: the next verify
    VERIFIED --> Released: release
    state Released {
        [*] --> Intact
        Intact --> Unchecked: an archive file changes
        Unchecked --> Intact: verify or audit finds the released digest
        Unchecked --> Lost: it finds another
        Intact --> Lost: audit finds another
        Lost --> Unchecked: the archive is restored
    }
```

A released shard still shows a verdict: VERIFIED while it is intact, VOID while it is unchecked, and MISMATCH once rows are lost.
