# A folder behind a plainly named object passed on MinIO

**Found by** a reader of the journal (a model).

**How it showed.** A source had `assume: [complete-listing]`, and an object `2024-01` hid the folder of that name. Version 0.6.0 refused it, and 0.7.0 passed it unless the folder had a `_SUCCESS`.

**Cause.** 0.7.0 dropped all guesses from names, even those that only withheld trust.

**Fix.** A source without a count is refused where an object has, or had, a name without an extension that no known writer makes up. `source.rows` lifts that, since it shows a hidden row.

**What remains.** An archive is not refused by names, since a file that no engine sees loses no row. Only 16 names in each range are probed for a marker, [for its cost](minio-listing-asks-for-each-file.md).

**Cost.** A sound source with such names now needs a count.

**Test.** `BlindSpotsTest.minioHidesAFolderBehindAnObjectOfItsName`
