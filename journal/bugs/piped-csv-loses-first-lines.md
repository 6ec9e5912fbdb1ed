# A CSV file lost its first lines, in a pipe or above its header

**Found by** a tester of erasures (a model).

**How it showed.** `psql --csv | shardproof erase --match /dev/stdin` signed an erasure of 635 of 2,000 tenants. The lines that `sort` had moved above the header vanished too.

**Cause.** The file was opened once to find the header and again for the rows, so the first reader's buffer kept 8 KiB of the pipe. Whatever lay above the header counted as a title.

**Fix.** One reader looks ahead for the header, and then goes back. It holds a pipe to the limits on lines too. A line above the header is refused if it could be a row. Maps and count files share this reader.

**Cost.** A file whose columns are all text can have no title.

**Test.** `MatchFileTest.aPipeLosesNoLine`, `aCountAboveTheHeaderIsRefused` and `whatCouldMeanTwoThingsIsRefused`.
