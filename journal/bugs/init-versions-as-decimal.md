# `init` took version numbers for decimals

**Found by** a trial as a new user would make it (a model).

**How it showed.** A sample of `1.1`, `1.25` and `2` gave `decimal`, under which a later `1.10` equalled `1.1`.

**Cause.** Every plain number had the same style, whatever its scale.

**Fix.** Text becomes `decimal` only if all sampled texts have one scale, which is no less than the archive's, or if RDS reports a numeric column. A sample still cannot speak for the rest, so the draft stays the operator's to review.

**Wrong turns.** Also allowing the style "no trailing zeros" would pass this very sample. Demanding exactly the archive's scale refused `1.50` against DECIMAL(2,1).

**Cost.** Amounts of varying scale, exported as text without RDS's report, are drafted as `string`, and `plan` then names the column.

**Test.** `ExactValuesTest.initKeepsTextUnlessTheArchivesTypeGivesItBack`.
