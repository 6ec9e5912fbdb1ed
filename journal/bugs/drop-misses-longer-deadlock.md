# The drop script did not see a deadlock through a third session

**Found by** the developer of the fixes to databases (a model), by reading.

**How it showed.** A reader of the parent waited for a writer, which waited for the script. The script kept both waiting through all its turns, in any of which the server could have chosen the reader as a victim.

**Cause.** It looked only for sessions that waited for it directly, and only among the holders of the table and its parents.

**Fix.** It follows the whole chain of waiting sessions, and knows every table that the DROP needs.

**Cost.** None.

**Test.** `GuardScriptTest#aReaderThatWaitsBehindAWriterGoesFirstToo`
