# Rules that run in the replay

**Problem.** The manual said that the leader decides and that an entry only records the effect. That holds for verdicts, acts, erasures and audits. It does not hold for four commands, whose replay runs rules:

| Command | Rules in its replay |
|---|---|
| `Submit` | `EditRule` refuses an edit, and `InvalidationRule` and `PinRule` say what it voids. |
| `Observe` | `InvalidationRule` compares a listing with each verdict's basis. |
| `Restore` | `EditRule` and `RestoreRule` join a bundle with the ledger. |
| Those that grant or end obligations | `ReleaseRule.ledgerRefusal`, `ProofRule`, `MoveRule` and `AdviceRule` |

Mending one of those rules changes what an old entry does, so it needs a new format, and the old rule must stay for old entries. That is how the ledger got thirteen formats.

## Options, all reasoned

| Option | Why not |
|---|---|
| The leader runs the rule, and logs its result behind a fence | These rules run in the replay because they must see every entry that was ordered before theirs: a listing voids the verdict that was committed just ahead of it, and an edit is refused by the release just ahead of it. A fence on the whole job would make each such race a retry, and a listing that keeps losing would leave a verdict standing on changed files. That trades a tidy format for a new way to a false pass. |
| The leader applies entries to a copy first, and logs the differences, as Kafka's controller does | This is sound, since the copy sees all earlier entries. But it needs a second mutable ledger, a record for every field, and a roll-back when an append fails. The present rules would also stay, frozen, to replay released logs, so each would exist twice. |
| Replay no log that another version wrote: take a snapshot at shutdown | A node that crashes before its upgrade has a tail all the same, and 0.8.0 takes no such snapshot. |

**Nothing was built.** The second option is the right one for a ledger without a past. Here it rewrites the code on which every promise rests, and saves no old branch. The manual now says which entries run rules, and `ReplayTest` still fails when the effect of a stored entry changes.
