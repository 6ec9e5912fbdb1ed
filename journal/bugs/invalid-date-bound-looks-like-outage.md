# A lasting error was retried as an outage

**Found by** a tester (a model).

**How it showed.** A MySQL key of `2024-02-31` became a bound, and the run stalled. MySQL 5.7 stalled too, and then gave an unknown error.

**Cause.** The session rejected the server's own value, and any error that was not listed counted as an outage.

**Fix.** The session allows invalid dates. Only listed errors are outages, and a server that lacks a setting is called too old.

**Cost.** A passing error that the list lacks ends that shard's read.

**Test.** `MysqlTest#aDateThatNoCalendarHasCanBeABound`, `MysqlTest#aServerThatLacksASettingIsRefusedAsTooOld`, `DatabaseContract#anErrorThatIsNotKnownToPassIsNoOutage`
