# A mistyped `release` left the earlier list and script in place

**Found by** the tester who followed the manual as a newcomer (a model).

**How it showed.** A shard was released, and its files were not deleted yet. The archive then lost a file. The operator repeated `release --out proof` with a mistyped option, which exited with 2.
The README's next line, `delete-released proof/released.files.jsonl`, was not joined to it by `&&`, and deleted the last copy.

**Cause.** Both commands [removed their earlier lists](stale-list-after-refused-release.md) as their first step, but a call that does not parse never reaches that step. Nor was a shard's list or script touched if the choice of shards was wrong or absent.

**Fix.** `EarlierLists` does the removal for `release` and `verify`. In a rejected call it looks for `--out` among the raw words. If the shards are unclear, all lists go and all scripts are renamed. The README's lines are joined.

**Wrong turn.** The first fix parsed the call again, past its mistakes. Its tester (a model) broke that with `--shard $UNSET --out proof`, where the parser takes `--out` for the missing value.

**What remains.** A call that mistypes `--out` itself names no folder, so only `&&` protects it.

**Test.** `SafeAdviceTest.aMistypedReleaseKeepsNoEarlierListOfTheShardsThatItMayMean`.
