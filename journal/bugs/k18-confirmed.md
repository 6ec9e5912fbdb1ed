# A decimal's bytes were read as text, and a float in a folder's name was rounded (K18 a, b)

**Found by** the tester of Parquet and values (a model).

**How it showed.** The unannotated bytes `31 32` equalled the decimal 12, and the folder `v=9007199254740993` equalled 9007199254740992.0.

**Cause.** The ban on unannotated bytes named `int` and `bool` only. Folder names were parsed by the lenient rules that are meant for audits.

**Fix.** The ban covers `decimal`. A folder's value that the strict rules refuse gives the file a `value-invalid` fault. In the archive both faults are deferred, and the old value is hashed.

**Cost.** Decimal text that a writer stores without the STRING annotation is refused. K18 (c) and (d) need Hive and Spark, and were not tried.

**Test.** `ExactValuesTest`.
