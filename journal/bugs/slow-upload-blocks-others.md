# A slow upload kept other operators' uploads out

**Found by** a review of the fix for stalled uploads (a model).

**How it showed.** An upload of 256 MiB that sent a byte now and then held the operators' whole budget for five minutes. Other uploads got 503 after a minute.

**Cause.** A body took its share of the heap before its first byte was read.

**Fix.** An operator's body of more than 4 MiB goes into a file without a name in the node's folder, and takes its share only once it is whole. Dropping slow senders would have refused sound ones.
The log shares that disk, so a body that would leave less than 1 GiB free is read as before.

**Cost.** Large bodies are written once more, without a flush.

**Test.** `StalledExchangesTest.anUploadThatTricklesKeepsNoOtherOut`.
