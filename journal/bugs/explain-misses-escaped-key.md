# `explain` did not find an escaped key in its table

**Found by** a reviewer of the code (a model).

**How it showed.** `offenders` listed a missing key as `CORP\x5cxbarnes`, and `explain` said that the table no longer held it.

**Cause.** The key's display text went into the query.

**Fix.** `explain` turns the text back into its value, and compares encoded values. A text that is not UTF-8 is left out of the query, and is compared in the fetched rows.

**Cost.** None.

**Test.** `DatabaseContract.theServerLooksUpAKeyThatIsNotItsPrimaryKey`.
