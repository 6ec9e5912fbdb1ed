# A release of an absent table printed a script for lost rows

**Found by** a tester (a model).

**How it showed.** After `erase --gone`, a release ran while the table was renamed. It printed the earlier script, which deleted the five rows that the archive had lost.

**Cause.** The gate judged the rows that it had just read, but licensed the earlier release's slices.

**Fix.** After an accepted loss, or an edit of how the job reads, a script covers only the rows just read.

**Cost.** Such a repeat gives another script and receipt than the first.

**Test.** `RepeatedReleaseTest#aTableThatIsAbsentOrEmptyAfterALossLicensesNoRow`
