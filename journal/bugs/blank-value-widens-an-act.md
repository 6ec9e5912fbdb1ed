# A blank value in a request widened an act

**Found by** a model that tested the API of 0.7.0.

**How it showed.** `retire` with `keptUntil: []` ended the obligations outright, and `dryRun: null` acted for real.

**Cause.** Jackson reads `null`, and for a date also `[]` and `""`, as if the field were absent. The same held for `liveRows`, whose guard went off, and for
each part of a selection: a blank `before` freed all of a tenant's rows, blank `columns` and `lines` freed every tenant's, and a blank `set` turned a redaction into a deletion.

**Fix.** `LimitingFields` refuses a blank value in those fields and in every flag. Refusing every `null` would be simpler, but would break programs that send harmless ones, such as `"map": null`.

**Cost.** A program that sent a blank value there on purpose has to leave the field out.

**Test.** `ApiServerTest.noBlankValueWidensAnAct`.
