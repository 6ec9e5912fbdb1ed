# The guarded DROP missed a channel that was added after the release

**Found by** the developer of the fixes to databases (a model), by reading.

**How it showed.** A MariaDB server was released, and then made a replica. The guard still dropped its table, and in a circular pair that DROP reaches the new primary. MySQL's guard missed a channel that came while it checked the rows.

**Cause.** MariaDB lists channels only through `SHOW`, whose result no expression can use. Its `performance_schema` has the list too, but shows it empty under the default settings. MySQL's guard looked before its long read.

**Fix.** The guard looks after the read. MariaDB's identifier now holds the server's count of `CHANGE MASTER` statements, which the release takes before it sees that there is no channel. A restart resets that count, but changes the identifier anyway. From 11.5 on, `FLUSH GLOBAL STATUS` may reset it too, so from 11.6 on the guard also reads `information_schema.slave_status`. We had only 10.11 to run.

**Cost.** On MariaDB, any `CHANGE MASTER` calls for a new release, even if its channel is gone again.

**Test.** `GuardedDropTest#aChannelThatIsAddedWhileTheRowsAreCheckedKeepsTheTable`, `ExchangePartitionTest#aStoppedReplicaIsRefusedAndOnceItIsACopyDropsOnlyItsOwnTable`
