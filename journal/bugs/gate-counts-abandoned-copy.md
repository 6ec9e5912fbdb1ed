# The gate counted an abandoned copy after any run that had not found the rows

**Found by** reading, as the remains of [another fix](home-stays-behind-refused-verify.md).

**How it showed.** A released shard's archive was copied to a new folder, and `verify --moved` ran. That run refused the shard for a bad file on either side, or found a row missing, or was only asked for other shards.
Another job then released the new archive into one that expires sooner. The manual does not say to keep the old copy, so an operator who followed it could lose the rows.
A sound migration of the new archive also left the home at the old copy, where later gates went on proving the rows.

**Cause.** A home follows its archive only once a run has found the rows there, and gates looked only at homes.

| Option | Why it lost or won |
|---|---|
| Let the home follow after every refusal | The refusal may say that the new archive is the source itself, and a shard that no run was asked for would stay behind. |
| Move the homes when the job is edited | A mistyped path would become the only place at which a gate looks, and an old ledger entry would get a new effect. |
| Refuse only a source that overlaps the job's present archive | It misses a copy of that archive that was moved again, or lies behind a gateway. |
| **Prove the rows in both archives until a run has found them in the new one** | Chosen. It stores nothing, and only adds a condition. |

**Fix.** `MoveRule.staysBehind` finds such obligations, and `Owing` gives each the job's present archive as a further home. Every proof apart from a source then needs both, as does the advice that a row may be removed.
A migration of either archive moves the home. An obligation that a release has moved into another job's archive needs no second proof, [until that job moves](migrated-rows-stay-behind.md).

**Cost.** Until a run has found the rows, each gate that relies on them reads the new archive. If that lacks them, or its path is mistyped, the gate refuses and names it.

**Test.** `AbandonedCopyTest`. Four of its five ends of a run passed wrongly before.
