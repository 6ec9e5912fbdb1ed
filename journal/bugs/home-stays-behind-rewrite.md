# Owed rows were sought at an old path, or under old names

**Found by** the random operator, at the seeds 802236, 807821 and 803610. Each refused something sound.

| How it showed | Cause | Fix |
|---|---|---|
| An archive with a loss was moved, and the loss was accepted. Another job's gate was then refused, and after a migration the audit reported a loss. | A home follows only a proof, and `erase --gone` recorded none. | The home follows an acceptance whose records have all files of the shard as their proof. Another tenant's loss still holds it back. |
| An archive's columns were renamed during an erasure, which was then carried out. Another job's gate was refused. | The remainder kept the names under which it was made. | A gate also tries it under those of its obligation's home. |

**Test.** `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
