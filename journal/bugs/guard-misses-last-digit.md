# MySQL's guarded DROP missed the last digit of a DOUBLE

**Found by** a tester (a model), as `guarded_drop_misses_changed_double`.

**How it showed.** After the release, -1.234567890123456e-14 was changed to its neighbour. The manual's statements dropped the table all the same. MariaDB kept it.

**Cause.** The guard hashes each value's text, and MySQL cuts a number's text to 22 characters.

**Fix.** On MySQL, the release and the guard hash the number inside a JSON array, which keeps every digit. An identifier from before no longer fits a table with floats, so the guard then drops nothing.

**Test.** `GuardedDropTest#theLastDigitOfADoubleKeepsTheTable`
