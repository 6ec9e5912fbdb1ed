# The status showed a last copy as waiting for deletion

**Found by** a model that used the status page of 0.7.0 in Chromium, on three control nodes.

**How it showed.** After `erase --gone`, a shard whose source was the last copy of the lost rows read "VERIFIED, released", with one
file "not yet deleted". The gate refused that source, but an operator who finished the saved list would have destroyed it. Nine smaller faults came with it:

- A failed audit named no shard, and the next audit of another shard or of a backup replaced it with "passed".
- An audit of 3 of 40 shards was called one "of all shards".
- No erasure showed, not even in a shard's history, and obligations kept their old row counts.
- When erased rows came back, the advice was to keep every row.
- The page omitted top-ups and the rows outside a range, escaped keys as JSON, and kept "Stop deleting" after a retirement.

**Cause.** The status was a view of the verdicts alone. The gate and the audits decide by custody, and the page guessed at that from two fields.

**Fix.** `CustodyView` gives each shard its alarms, and `status`, its JSON and the page show them. The alarm of a last copy comes from the gate's own
`GoneRule`. The ledger cannot see whether a database's table is empty, so there the alarm lasts until a release has passed after the loss.
An audit says "delete them again" of a released shard only if its digest is exactly one that every open obligation had before an act.
After any other difference it still says to keep every row, since a wrong "delete" is the worse mistake.

A failure has to outlast other audits, but the ledger kept only the last eight reports. These were the options:

| Option | Outcome |
|---|---|
| Derive failures from those eight | Eight audits of other shards would still hide one. |
| Cut old reports down to their failures | The service signs an audit's record from its report, so a cut one would be signed as if it were whole. |
| Keep whole reports while a failure in them stands | Chosen, for entries of ledger format 10. A report that ended another failure of a kept report stays too, or that failure would come back. |

At first an audit that could not read the archive, as for lack of heap, left its alarm until the next audit too. That said "stop deleting" of sound shards,
so such an alarm also ends once a later run has the shard VERIFIED and no file is in doubt.

**Cost.** A job keeps more than eight reports while failures stand. `overview` now goes through all jobs' obligations. A status with keys reads the damaged
tenants of up to 20 shards from the work store, and the history of a shard with erased rows reads the volumes of acts. None of this was timed.
A failure that 0.7.0 had already dropped shows again only at the next audit.

**Tests.** `AlarmsTest`, and in Chromium `StatusPageTest.noShardWithAnAlarmLooksSafe` and `rangesTopUpsAndKeysReadAsOnTheCommandLine`.
