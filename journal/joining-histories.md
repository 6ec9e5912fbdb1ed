# Joining a bundle's history with the ledger's

`restore` united two custodies record by record. That is right for obligations and acts, which only accumulate. It is wrong for heirs: an act removes some, and a union brings them back.
Five false passes came from this. The aim is that a restored ledger passes no archive that the latest bundle fails, and still passes the sound one.

## The options

| Option | Why it lost or won |
|---|---|
| Keep the ids of removed remainders in their successors | A withdrawal leaves no successor, and the lists would grow with each erasure in each shard. |
| The bundle always wins | An older bundle would undo later acts. |
| The side with all act ids wins for the whole job, and anything else is a fork | This was the first design. A withdrawn blank, or a nightly erasure that selects no row, would be a fork, and a fork would cost every shard with a remainder an `erase --gone`, which accepts any loss. |
| The same for each shard, by the erasures that concern it | Chosen |

## The rule

First each side ends those of its open erasures that the other has withdrawn or closed. Then a side *leads* in a shard if it has an erasure that the other lacks and that names
an obligation of the shard. It also leads if the remainders differ, and it has withdrawn what the other has closed. If neither leads, the heirs unite. If one leads, the other
gives up its heirs and the files of its last proofs. If both lead, `restore` exits with 2, and all remainders go unless one side can still withdraw its erasures.

## Where the first design was wrong

- **A fork only dropped the remainders.** The release's own digest was then current again, so an archive with all erased rows passed, which both sides would have failed. A fork now outdates every digest of the shard.
- **Only the leader's heirs survived.** If its erasure is still open, a top-up that the older ledger has verified since is sound, and may be the only proof after a compaction. Such heirs stay. If the erasure is closed, they go, and obligations that the leader has never seen are outdated.
- **Homes were left alone.** A home names the files of the last proof, which may hold only a remainder that has since been withdrawn. So they go with the heirs. Which archive is the later one needed an order too. The acts do not give one, and a path can be left and taken again, so custody counts its moves.
- **Generations travelled** in an open erasure, and named other verdicts in a new ledger.
- **A withdrawal stayed in its job.** A restore now applies it to every job. One that has closed the erasure loses the remainders of its shards, until its own bundle brings the right ones.

## History

Making every erasure's event last was the obvious fix, but the ledger must stay bounded under daily erasures, which `DailyErasuresTest` holds it to. It would also have changed how old entries replay,
and brought back nothing that 0.7.0 had dropped. So the ledger keeps only each shelved act's id, 35 bytes, and `history` reads the rest from custody and its volumes. Events for erasures are still
written, since old entries must replay as they did and the log prints them. A ledger or bundle of 0.7.0 gets its ids from its volumes at the next restore.

## What is left

- In a ledger that 0.7.0 has already mixed, nothing but the bundle shows which remainder is stale, so [the upgrade doubts the shard](mending-at-the-upgrade.md).
- A restore keeps the job's hash key, because released digests cannot be made again and all shards of a job share one key. After a theft, the manual now says to go on under new job names.
- A shelved act no longer names its obligations, so in a fork it counts for every shard that has a remainder.

## The property

`RandomRestoresTest` plays nine steps of erasures, withdrawals, losses, acceptances and top-ups, puts back any earlier state, runs commands, and restores real bundles in any order.
It then audits every archive of the story with both the ledger and the latest bundle. Before the change 4 of its 8 seeds failed, and after it 70 seeds passed.
