# Four decisions searched a message

**Found by** a model that read the code.

**How it showed.** No wrong answer came of it, but a change of wording would have changed a decision.

**Cause.** The fact had no code or type of its own.

**Fix.** Only in part, since no place got a new code.

| Place | Outcome |
|---|---|
| `ListingRefusals` | One method makes the refusal, and the decision compares with what that makes. A new code would have broken scripts that match `export-unfinished`. |
| `Verdicts` and `JobLedger` | Stored ledgers have only the words, so the words are frozen by a test. |
| `WorkStoreCheck` | Unchanged. Java gives no number for a full disk, and the launcher fixes the locale. It decides only whether a node starts or exits with the cause. |

**Cost.** None.

**Test.** `FrozenTextsTest` and `ReleasedBatchTest`.
