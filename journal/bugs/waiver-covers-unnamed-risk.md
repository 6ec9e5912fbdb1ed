# A waiver gave up last copies that no refusal had named

**Found by** a model, as a tester (`waiver_covers_unnamed_risk`).

**How it showed.** The gate refused for an unrelated archive that was not mounted, or for a stolen hash key, and advised `--waive`. That waiver also let the last copy of another job's column go, or of rows whose loss had been accepted.

**Cause.** The gate told only a shard's first objection, while a waiver answers all of them.

**Fix.** Every objection that a waiver answers adds to one `WaiverScope`, and the refusal lists all of it: each job with its columns and shards, an accepted loss, and a stolen key.
Any other objection is told first, since it may stand for a step that has failed before it saw every risk.

**What stays.** A waiver is not bound to the refusal that led to it. It also covers a risk that arises between the two commands, which its act then names. [Risks now have names](../named-risks.md) that limit it.

**Test.** `WaivedRisksTest`, and `StolenKeyTest.aWaiverForTheTheftCoversNoLoss`.
