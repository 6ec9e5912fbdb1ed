# Change capture and the guarded script

[Later fixes](database-guards.md) have replaced several of these decisions.

**Problem.** Many archives are fed by change capture from the very table that is being emptied. The script's `DELETE` would travel the same way, and a sink that mirrors
deletions would remove the only other copy. No server knows where its changes go.

| Option | Why not |
|---|---|
| Warn in the manual | The loss is silent and final. |
| Refuse every published table | It stops all who have logical replicas, which should get the deletion. |
| Have the script turn off `publish = 'delete'` within each block | It needs the publication's owner, changes the operator's settings, and leaves replicas with rows that they should lose. |
| Mark the transaction with a replication origin | Only subscribers that ask for `origin = none` drop it, and the script cannot see whether they do. |
| One flag that allows all | A publication that is added later would pass too. |
| **Refuse each unless it is allowed by name** | Chosen (`SideEffects`). `--sql drop` is the way out that needs no judgement. |

Publications are not enough. `test_decoding`, `wal2json` and other plug-ins decode every table of a database without one, so each logical slot that does not use `pgoutput` counts too.
A partition is also published through its parent, under whose name alone `pg_publication_tables` may show it. An event trigger is to a `DROP` what these are to a `DELETE`, and has the same rule.

The release asks before it reads, since the answer changes the script, and a second read can take hours. The script asks again before and after each `DELETE`.
Foreign keys, triggers and rules are tested only by the script, so that an operator need disable them only while it runs.

## Slots on standbys

Since version 16 a standby can have logical slots. In `DecodingSlotsTest` one receives the script's deletions while the primary's `pg_replication_slots` is empty.

| Evidence on the primary | Why it does not rule out such a slot |
|---|---|
| A physical slot's `catalog_xmin` is NULL. | It is set only by `hot_standby_feedback`, which a standby or a cascaded one may lack. |
| There is no physical slot, and `pg_stat_replication` is empty. | A standby may be disconnected, or replay archived WAL. |
| **`wal_level` is not `logical`, or the version is older.** | This does rule it out, and any role may ask. |

The first fix (772a2275) asked for `standby-slots` on every other server, which refused sound ones that have no standby. It is now needed on any sign of one: a physical slot or sender,
`archive_mode`, `wal_keep_size`, or being in recovery. A standby that is disconnected throughout, and for which the primary keeps nothing, leaves no sign. Allowing each visible standby by name would guard no more, since a slot can be added to an allowed one, and most are called `walreceiver`.

## Still not guarded

- Large objects that an `oid` column names are not compared. The script does not unlink them, and refuses the trigger that would.
- A checksum includes the types' OIDs. A script that was made on a logical replica therefore fails on the primary if the table has an enum or a domain. It deletes nothing then.
- One row must fit the heap about three times. One that does not is refused as `file-stops-workers`, without its key.
