# A live archive's gate said `try-again` for ever once scratch was lost

**Found by** a model, as a tester (`live_gate_stuck_after_scratch_loss`). It is a regression, since 0.7.0 passes.

**How it showed.** A job with `archive.live` was VERIFIED, another job had passed the gate, and `scratch/` was lost. Every gate then refused, and only `verify --afresh` cured it.

**Cause.** The search for renamed sources reads the pages of the archive's scans, which a live archive keeps in scratch. The gate made their loss an objection, and kept the scans that name them.

**Fix.** The gate forgets those scans and starts again, as a round of `verify` does.

**Cost.** That gate reads the files of the lost pages.

**Test.** `RenamedSourceTest.theSearchOfALiveArchiveGetsOverTheLossOfItsScratch`
