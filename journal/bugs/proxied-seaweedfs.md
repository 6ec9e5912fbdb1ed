# Behind nginx, SeaweedFS got none of its precautions

**Found by** the third tester of the clients (a model).

**How it showed.** Behind a plain `proxy_pass`, ten deleted keys cut a listing short, and a shard was VERIFIED and released with 992 of its 1,200 rows. An archive whose
expiry rule had been removed or disabled was released too.

**Cause.** The server was known by its `Server` header alone, which nginx replaces.

**Fix.** SeaweedFS and MinIO are also known by the form of their requests' ids, which every answer carries, and SeaweedFS by its files' `Seaweed-` headers.

**Wrong turns.** Treating every unknown store as SeaweedFS was rejected. That would pass over keys which are out of order, cost a request for each folder, and refuse every lifecycle rule.

**Cost.** Another store whose ids have the same form gets the same precautions. A proxy that drops these headers too still hides the server.

**Tests.** `isKnownWithoutItsServerHeader` on both real servers, and `RetentionTest.seaweedFsBehindAProxyIsKnownByItsFilesHeaders`.
