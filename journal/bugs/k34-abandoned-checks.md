# A release was recorded after its caller had given up

**Found by** the tester of clients, access and stress (a model).

**How it showed.** Without workers, checks piled up on the leader, and a release that had exited with 3 was recorded later.

**Cause.** The leader waited for a worker without a limit.

**Fix.** It gives up after 20 s without any worker, which is before a command does, and then records nothing.

**Cost.** The releasing step of `verify --release` ends too after 20 s without workers. A caller who leaves while workers run is [another bug](killed-caller-is-recorded.md).

**Test.** `GateFaultsTest#norAClusterWithoutWorkers`
