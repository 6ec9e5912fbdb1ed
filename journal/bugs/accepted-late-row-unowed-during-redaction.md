# An audit passed the loss of a late row that was accepted during a redaction

**Found by** the exact random operator, in seed 848785, on 0.9.0.

**How it showed.** A job gained a column, a redaction was carried out but stayed open for another job, and a late row was verified. `erase --gone` accepted that row's tenant. An audit then passed the archive as it had been at the gate, without the row.

**Cause.** Under the added column only the late verdict had a tally, so the acceptance took that verdict's place. The verdict held the obligation only through the redaction's remainder, which a withdrawal would drop,
so the acceptance did not stand in for the obligation. Nothing outdated the obligation, and it went on proving itself. The first guess, that the redaction might not have begun, was wrong.

**Fix.** Such an acceptance stands in for the obligation directly, and rests on those erasures itself.

**Options that lost.** A final record would keep the other tenants' values redacted after a withdrawal. Refusing with `tally-needed` would send the operator to accept the whole shard.

**Cost.** A withdrawal drops that acceptance, and the shard then needs another.

**Test.** `OpenOperatorMovesTest#anAcceptedLateRowIsOwedDuringARedaction`.
