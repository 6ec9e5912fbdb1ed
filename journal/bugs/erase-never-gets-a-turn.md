# Runs overtook an erasure without end

**Found by** a tester of 0.7.0's service (a model).

**How it showed.** Two schedulers repeated `verify`, and `erase` printed nothing for 120 s.

**Cause.** The erasure polled for a moment without a run, but one step ended a run and began the next.

**Fix.** A step that has waited for a run is next. Runs that wait then come before the following step, so neither starves. Other jobs' gates can still starve an erasure, through the fence.

**Cost.** None.

**Test.** `ErasureTurnTest`.
