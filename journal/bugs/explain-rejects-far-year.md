# `explain` rejected a key as `offenders` had printed it

**Found by** a tester (a model), by reading the code.

**How it showed.** A key with a timestamp whose year has eight digits or more was refused as no timestamp.

**Cause.** Years are shown up to a billion, but parsed only up to seven digits.

**Fix.** Such a text is taken as it is. Widening the parser would have changed what files may hold.

**Cost.** None.

**Test.** `KeyTextTest#eachOfThoseTextsIsTakenBack`.
