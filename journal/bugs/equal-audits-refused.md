# Of two equal audits at once, one was refused

**Found by** the tester of clients, access and stress (a model).

**How it showed.** It was told of another hash key, though there was none.

**Cause.** Both looked for their shared copy of the job before either had committed it.

**Fix.** Making a copy that exists succeeds, and changes nothing.

**Cost.** None.

**Test.** `FencedEntriesTest.equalAuditsShareTheirCopy`.
