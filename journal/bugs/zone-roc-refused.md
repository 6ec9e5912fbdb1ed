# The time zone ROC was refused

**Found by** the second tester of the input (a model).

**How it showed.** One of 797 files of real writers passed 0.5.0 and failed the new check of Arrow's schema.

**Cause.** Java has no zone `ROC`, though IANA has.

**Fix.** It is allowed. So is any name of the form `Area/Place`, which may be newer than the JDK's data, unless it is a known name cut short or
with one wrong letter. No list can tell a new zone from an invented one.

**Cost.** None.

**Test.** `MisleadingArchiveTest.aZoneInArrowsSchemaIsOneThatItsReadersKnow`.
