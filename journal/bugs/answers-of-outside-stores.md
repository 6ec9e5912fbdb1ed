# Three answers of stores that were misread

**Found by** a tester (a model), on a mock. None gave a wrong pass. This was during the work on 0.9.0.

**`service_unavailable_fails_a_file`.** Amazon also asks for a lower rate with 503 `ServiceUnavailable`, but that failed a file after 18 s. Counting the code as throttling was the first idea.
A store that is down gives it too, though, and would then be reported as throttling. So the circuit breaker's probe decides, on every store: while the bucket answers, the request is waited out.

**`google_checksum_is_ignored`.** Google states the CRC32C in `x-goog-hash`, so its files were downloaded twice for nothing. The header may repeat, and the transport kept only the first line.
The sum is not used if the object is stored compressed, since it is then of other bytes.

**`tiered_archive_is_not_seen`.** The archive tiers of Intelligent-Tiering list like the others, so an audit started and failed on every file. It now first tries 16 such objects in each 7,980 that it lists.
It reads one byte instead of asking for `x-amz-archive-status`. That moves the object to the dearest tier, but so does the audit that follows.
