# A script reported a deletion that psql then rolled back

**Found by** a tester (a model).

**How it showed.** With `\set AUTOCOMMIT off` in `.psqlrc`, both scripts reported success and exited with 0, and the server rolled everything back at the disconnect.

**Cause.** The script relied on the default.

**Fix.** It turns autocommit on, and stops if the setting has already opened a transaction.

**Options that lost.** Refusing every open transaction would stop `psql -1`, and whoever wraps the script in `BEGIN` on purpose.

**Test.** `GuardScriptTest.aScriptCommitsWhateverTheClientsHabitsOrSaysThatItCannot`.
