# The upgrade blocks a half-deleted table with `xml` (open)

**Found by** the tester of the fixes to databases (a model).

**How it showed.** A script of 0.7.0 had stopped halfway. After the upgrade, the rest of that table could not be released.

**Fix.** None has been tried, and there is no test yet.
