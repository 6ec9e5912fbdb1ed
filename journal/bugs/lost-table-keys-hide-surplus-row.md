# Lost keys hid a surplus row beside a table's top-up

**Found by** a developer (a model), who reread [its own fix](deleted-row-blocks-its-slice.md). No release had this.

**How it showed.** The archive had a row that was neither owed nor exported. A new export of the released table was refused, but a further one was VERIFIED.

**Cause.** The search asked that no row lie outside the released and the later keys. A pick by keys that scratch has given up finds nothing, which looked the same.

**Fix.** The rows *with* those keys must now be all rows.

**Cost.** None.

**Test.** `ChangedTableTest#lostKeysHideNoSurplusRow`
