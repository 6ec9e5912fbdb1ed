# A SQL_ASCII database was refused if a name was not ASCII

**Found by** a developer (a model), while [fixing the bounds](sql-ascii-refuses-bounds.md).

**How it showed.** A table with the column `clé` could not be read.

**Cause.** Names were written with Unicode escapes, which that encoding cannot convert.

**Fix.** Only ASCII characters are escaped. A script now begins with `\encoding UTF8`, so that psql reads the others as they were written.

**Cost.** A script with such names is no longer plain ASCII.

**Test.** `UnusualTablesTest#anyNameCanBeReadAndDeletedFrom`, `GuardScriptTest#namesStayText`
