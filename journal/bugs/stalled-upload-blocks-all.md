# A stalled upload holds up other jobs

**Found by** the tester of clients, access and stress (a model).

**How it showed.** An upload of 166 MB stalled without a reset, and was repeated. Another job's `verify` had not ended after 130 s, since its worker's report was not read.

**Cause.** `RequestReader` took a body's declared length from one fair budget of 256 MiB before any byte arrived. Every body over 64 KiB waited for that budget,
workers' reports included, and behind any larger body that waited too.

**Fix.** Workers have a budget of their own. A body of which nothing arrives for 8 s ends its connection. A body that fits passes one that does not, and none
waits for more than a minute. Spooling bodies to disk would hold no budget at all during an upload, but would put an import's hash key on that disk.

**Cost.** Bodies under way can take 512 MiB in place of 256. An upload that is slow but moves still holds its share, so other operators' large uploads may get a 503.

**Test.** `StalledExchangesTest.aWorkerReportsBesideStalledUploads` and `anUploadThatStallsMakesRoomForItsRepeat`.
