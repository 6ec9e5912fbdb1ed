# A script from a logical replica stopped on enums and domains

**Found by** a review of the known bugs of 0.7.0 (a model).

**How it showed.** The release read a subscriber, and its script found "other rows" on the primary.

**Cause.** A row's checksum includes the numbers of its types, also within arrays and composites. Each server numbers a user's types by itself.

**Fix.** For such a table, the script builds each row's bytes field by field, with the numbers of the server that was read (`SentRow`). Leaving the numbers out would have changed the checksums of earlier releases.

**Cost.** Hashing a million such rows of 480 bytes took the server 4.3 s in place of 2.6 s (one run, on a busy machine). Other tables' scripts are unchanged.

**Test.** `UnusualTablesTest#aScriptFitsTheSameRowsUnderOtherNumbersOfTypes`
