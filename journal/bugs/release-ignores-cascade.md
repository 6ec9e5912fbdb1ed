# A release passed what its script would refuse

**Found by** a tester (a model).

**How it showed.** `--sql delete` passed beside a cascading key, a trigger or a rule, although the manual said that it refuses them.

**Cause.** Only the script looked for those, so that they could stay enabled during a long release.

**Fix.** The release looks too. `--sql-allow NAME` keeps the old way open, and the script still insists that the thing is gone.

**Cost.** Whoever disables a trigger only for the script must now name it.

**Test.** `GuardScriptTest#whatWouldReachOtherRowsIsRefusedByName`, `GuardScriptTest#aTriggerThatTheReleaseWasAllowedMustBeDisabledForTheScript`
