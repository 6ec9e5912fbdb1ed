# A lone control node on an old disk opened after a few restarts

**Found by** the second tester of the record (a model).

**How it showed.** A cluster of one node rightly waited after its disk went back. At the third restart a void certificate passed again, and at the seventh a release was forgotten.

**Cause.** The fence binds a candidate only through its voters, and a lone node has none. It elected itself at each start, and each term's first entry brought its log one step nearer to the mark. A node whose disk went back while its process ran outgrew its floor in the same way, at once.

**Fix.** No node stands for election until it has a floor that its log reaches. The model had always demanded that of a candidate's own vote (`NO_OWN_VOTE`).

**Cost.** None.

**Test.** `LoneNodeTest`.
