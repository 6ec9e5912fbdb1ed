# A command was recorded although its caller had left while its map was stored

**Found by** a review of the fix for [killed callers](killed-caller-is-recorded.md) (a model).

**How it showed.** A `verify`, an `audit` or a `restore` gave up while the leader waited for the work store to take its shard map. Once the store answered, the run began, or the job was restored.

**Cause.** The leader asked whether the caller still waited only before it stored the map.

**Fix.** It asks again just before it commits.

**Cost.** None. The map stays in the work store.

**Test.** `KilledCallerTest#norIsOneRecordedWhoseCallerLeavesWhileItsMapIsStored`
