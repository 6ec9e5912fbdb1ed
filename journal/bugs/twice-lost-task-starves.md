# A task that had to run alone waited for all other jobs

**Found by** the tester of the core (a model).

**How it showed.** After two worker deaths, a small job stood still until a large one ended.

**Cause.** It needed a worker without tasks, and each free place was refilled at once.

**Fix.** One worker gets only listings until it has run empty.

**Cost.** That worker idles in part meanwhile.

**Test.** `RunAloneTest`.
