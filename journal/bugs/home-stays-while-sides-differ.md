# Owed rows did not follow a move while their source differed

**Found by** the random operator (a model wrote its oracle).

**How it showed.** An archive was moved and verified while one shard had a MISMATCH or a refused top-up. After a migration, its audit looked at the first path, or the migration was refused.

**Cause.** `verify` looked for owed rows only if the sides were equal or the source was gone.

**Fix.** It also looks if their home is another folder.

**Cost.** One search of such a shard after a move.

**Test.** "A home does not follow a move while its top-up is refused", among the cases of `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
