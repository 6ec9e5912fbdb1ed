# No job could run on a versioned SeaweedFS bucket

**Found by** the tester of the stores (a model).

**How it showed.** Every shard was REFUSED with "again or out of order".

**Cause.** SeaweedFS files the key `a` as `a.versions`. It therefore repeats the marker, and lists `a` after `a.md5`.

**Fix.** A repeated marker is passed over, and a displaced key is moved to its place. Its source showed a worse fault too, by which
deleted versions hide live files. See [Listings that are wrong each time](../listings-that-are-wrong-each-time.md).

**Cost.** Each request to SeaweedFS asks for 20,000 keys.

**Test.** `RandomTreeListingTest`.
