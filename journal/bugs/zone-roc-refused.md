# The time zone ROC was refused

**Found by** the second tester of the input (a model).

**How it showed.** One of 797 files of real writers passed 0.5.0 and failed the new check of Arrow's schema.

**Cause.** Java has no zone `ROC`, though IANA has.

**Fix.** It is allowed. A zone that is newer than the JDK's data would still be refused.

**Cost.** None.

**Test.** `MisleadingArchiveTest.aZoneInArrowsSchemaIsOneThatItsReadersKnow`.
