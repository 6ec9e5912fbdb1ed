# Any open erasure let the gate pass a top-up with erased rows

**Found by** the tester of the last fixes (a model).

**How it showed.** An erased tenant's late file came back while another tenant's erasure was open. The top-up was released, and the audit then failed both with and without those rows.

**Cause.** A special case, added to spare a rare sound top-up, skipped the gate's test for every top-up while the job had an open erasure.

**Fix.** It was undone.

**Cost.** That rare top-up is refused again: one whose late rows an open erasure hides, after another erasure has closed.

**Test.** `OutdatedRowsTest.anOpenErasureLetsNoTopUpWithAnothersErasedRowPass`.
