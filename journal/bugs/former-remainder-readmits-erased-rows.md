# An export with an accepted late row brought erased rows back

**Found by** the random operator (a model wrote its oracle), with seed 42024.

**How it showed.** A checked shard gained a late row on both sides, and `erase --gone` accepted it. An erasure then closed. When a backup brought the erased rows back, the whole export was released, and the audit passed.

**Cause.** The search for returned rows found the accepted digest, which the closing had left only as a remainder's former self. No verdict can be the heir of that, so `HeirSearch` dropped the find, and looked no further.

**Fix.** The verdict becomes the heir of the outdated records for which that digest had stood in, and so is outdated with them.

**Test.** "an export with an accepted late row readmits erased rows" in `RandomOperatorMovesTest`. Its probes also audit the sound archive.
