# A redaction of two columns could not be carried out column by column

**Found by** a tester (a model), before any release had lists. 0.8.0 was right. This was during the work on 0.9.0.

**What happened.** After `erase --set title --set body`, one statement cleared `body`. The audit failed, although each column held its old or its new value. If nothing owed the rows, the erasure closed instead, with every `title` still there.

**Cause.** The list had one hash of all former values of a row. A row that was half redacted matched it no more than a finished one. Both random operators redact a single column, so neither could see it.

**Fix.** Each former value has an entry of its own, which includes the column's place. A row is still to be redacted if one column has its listed value, and each other one its listed or its new value. So a third value still fails the audit,
and one value that comes back is enough to be recognised. It costs 16 bytes for each further column. An entry for each half-done form would have needed no new rule, but 1,023 entries a row for ten columns.
