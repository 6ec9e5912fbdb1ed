# A mistyped `release` left the earlier list and script in place

**Found by** the tester who followed the manual as a newcomer (a model).

**How it showed.** A shard was released, and its files were not deleted yet. The archive then lost a file. The operator repeated `release --out proof` with a mistyped option, which exited with 2.
The README's next line, `delete-released proof/released.files.jsonl`, was not joined to it by `&&`, and deleted the last copy.

**Cause.** Both commands [removed their earlier lists](stale-list-after-refused-release.md) as their first step, but a call that does not parse never reaches that step. Nor was a shard's list or script touched if the choice of shards was wrong or absent.

**Fix.** `ReleasingCommand` does the removal for `release` and `verify`. A rejected call is parsed again, past its mistakes, to find `--out` and the shards. If the shards are unclear, all lists go and all scripts are renamed. The README's lines are joined.

**What remains.** A call that mistypes the command's name or `--out` itself names no folder, so only `&&` protects it.

**Test.** `SafeAdviceTest.aMistypedReleaseKeepsNoEarlierListOfTheShardsThatItMayMean`.
