# On MinIO an object with gaps in its part numbers was refused

**Found by** a tester of the stores (a model).

**How it showed.** A sound file that had been uploaded as the parts 1, 3 and 5, of unequal sizes and with a composite checksum, could not be read.

**Cause.** That checksum needs each part's size. MinIO answers a HEAD of part 2 with 416, which was taken for a sign of another version. Asked for part 3, it gives the size of the
third part in order, so no request tells the second's.

**Fix.** If the store denies a part, the checksum counts as none, and the file is read twice. Parts of one size are still checked, since they need only the first's size.

**Cost.** Damage in the store goes unnoticed by the checksum of an object with such gaps, as for any object without one.

**Test.** `MinioStoreTest.anObjectWithGapsInItsPartNumbersIsRead`.
