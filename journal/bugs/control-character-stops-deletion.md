# A key with a control character stopped the deletion of its batch

**Found by** a model, as a tester of the fixes, with the script `control_character_stops_deletion`.

**How it showed.** One released key held U+0001, and `delete-released` deleted no object of its batch.

**Cause.** A batch is sent as XML, which cannot hold that character.

**Fix.** Such keys are deleted one by one, under the same condition.

**Test.** `WalkThroughTest.theBatchDeleteTakesExactlyTheWholeNamesOfItsList`
