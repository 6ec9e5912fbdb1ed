# A range on a YEAR column hid rows

**Found by** a tester (a model), as `year_range_hides_rows`. 0.7.0 has it too.

**How it showed.** With `range: {column: y, from: 1}` on a `YEAR` of MySQL or MariaDB, a table was VERIFIED and released although the archive lacked its row of 1999. On MariaDB, `before: 9999` selected no year at all if that column led the key.

**Cause.** The server converts a constant to the column's type, so 1 became 2001. For an index, it turned a number that is no year into 0.

**Fix.** A range compares `y + 0`. Every gate reads the table again, so no earlier verdict passes over the hidden rows.
I tried such bounds on both servers with integers of three widths, `DECIMAL`, `DATE`, `DATETIME` and `TIMESTAMP`, under three primary keys. Only `YEAR` gave wrong rows.

**Cost.** A range on a `YEAR` uses no index and prunes no partition. Mapping each bound to the next real year would have kept that, but would rest on more of the server's conversions.

**Test.** `RangeBoundsTest`
