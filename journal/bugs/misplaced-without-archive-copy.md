# Misplaced rows were listed without saying that the archive lacks them

**Found by** the tester of the comparison (a model).

**How it showed.** After the repair of a file with over 10,000 misplaced keys, the remaining ones had no `archiveCopy`.

**Cause.** The scan had run out of room for their keys, and the next scan inherited those empty lists as complete.

**Fix.** A scan inherits nothing if the lists were full and a file with misplaced keys has gone.

**Cost.** That repair reads its whole chunk.

**Test.** `MisplacedCopiesTest.afterTheRepairOfAFileThatHadMoreThanAScanNotes`.
