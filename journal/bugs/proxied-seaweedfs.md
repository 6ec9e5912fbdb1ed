# Behind nginx, SeaweedFS got none of its precautions

**Found by** the third tester of the clients (a model).

**How it showed.** Behind a plain `proxy_pass`, ten deleted keys cut a listing short, and a shard was VERIFIED and released with 992 of its 1,200 rows. An archive whose
expiry rule had been removed or disabled was released too.

**Cause.** The server was known by its `Server` header alone, which nginx replaces.

**Fix.** SeaweedFS and MinIO are also known by the form of their requests' ids, which every answer carries, and SeaweedFS by its files' `Seaweed-` headers.
Behind a proxy that drops these headers too, the same ids are still in the body of every error. So a store that stays unknown is asked once for an absent object.

**Wrong turns.** Treating every unknown store as SeaweedFS was rejected. That would pass over keys which are out of order, cost a request for each folder, and refuse every lifecycle rule.
The order of the elements in a listing was rejected as a sign, since it is an accident of each server's version. At first a MinIO that was known only by its errors was also trusted
to announce expiries, in a header that such a proxy drops. It must now show its rules, like an unknown store.

**Still open.** A proxy that drops the headers and also writes its own errors. Only such accidents are then left by which to tell the server from one that needs no precautions.

**Cost.** Another store whose ids have the same form gets the same precautions. An unknown store gets one more request for each bucket from each process.

**Tests.** `isKnownWithoutItsServerHeader` on both real servers, `RetentionTest.seaweedFsBehindAProxyIsKnownByItsFilesHeaders`, and `NamelessServerTest`, two of whose cases are expected to fail.
