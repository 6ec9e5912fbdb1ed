# MySQL prints some different values alike

**Found by** the developer of the fixes to databases (a model), by reading. A search for its kind found the other types.

**How it showed.** A date, a time or bytes inside `JSON` equalled the string that MySQL prints for them. An invalid `ENUM` equalled an empty label, a label that is declared twice equalled its twin, and MariaDB's `YEAR(2)` gave 70 for both 1970 and 2070.

**Cause.** The server sends only a text for these, which was taken for the whole value.

**Fix.** The query marks a value whose text stands for another (`MysqlValues`), and the reader refuses it with its key. Other values keep their checksums, so earlier releases still fit. `YEAR(2)` is refused as a type.
The guard's checksum now covers a label's number and a document's stored size.

| Test for JSON | Outcome |
|---|---|
| Count the document's strings with `JSON_SEARCH`. | It is exact, but quadratic: 5.4 s for one document of 100,000 strings. |
| Parse the text, and compare it with the document. | It took 0.06 s there, but also refuses a long decimal, whose text is exact. |
| **Parse, and search only if the two differ.** | Chosen |

**Cost.** For 200,000 documents of 440 bytes, the server took 1.4 s to test them, beside 0.5 s to print them. A table with `JSON_OBJECT('at', NOW())` is refused until its column is changed to `LONGTEXT`.

**Test.** `StoredValuesPropertyTest#aValueThatIsPrintedLikeAnotherIsRefused`, `GuardedDropTest#aChangeThatTheServerDoesNotPrintKeepsTheTable`
