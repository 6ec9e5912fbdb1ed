# One error let a top-up pass with a doubled key

**Found by** a tester (a model), who asked where the sum of [the check of keys](../locating-keys.md) is compared. It is a wrong pass that needs faulty memory or a faulty core. It loses no row, since the archive holds both copies.

**How it showed.** Two later files had the same key, and so had the archive. One bit of a factor flipped between the two files in the source's scan, and the top-up was VERIFIED.
A row in the wrong bin of the check did the same, and so did a count of repeats that changed on its way through the comparison.

**Cause.** `Judge` holds the searched fingerprints to [the archive's sum](../single-errors.md), which works only where both sides have the same keys. A top-up's archive has the owed keys too, so that branch compared nothing.
Yet only the source's search tells whether the later keys repeat among themselves. The former check also tested the choice of each bin on the spot. The new one leaves that to the sum.

**Fix.** A comparison also reports the source's own sum, which its scans already kept, and a top-up's search must have that. Each row adds the checksum of its scanner's factors to it, so it shows a flipped factor as well.
The count of repeats is held to the leader's own, as for a whole export. A contradiction has the shard's source scanned again. That also holds if the top-up has failed, since wrong fingerprints would keep a sound one refused.

An error in just one copy's fingerprint is in both of those sums. [The listing of the later keys](top-up-trusts-unchecked-numbers.md) shows it, since that reads them anew.

**Test.** `SingleErrorTest.anErrorHidesNoRepeatAmongTheLaterRowsOfATopUp`.
