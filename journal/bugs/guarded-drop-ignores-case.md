# MySQL's guarded DROP ignored the case of names

**Found by** a tester (a model).

**How it showed.** After a release of `app.t`, the manual's guard dropped `App.t`.

**Cause.** It compared the names under the connection's collation.

**Fix.** The identifier has the names in hex, and is compared as bytes.

**Cost.** Identifiers of 0.7.0 fit no longer.

**Test.** `GuardedDropTest#aSchemaWhoseNameDiffersInCaseKeepsItsTable`
