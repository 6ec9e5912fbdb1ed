# A request on a silent connection waits for good

**Found by** the tester of clients, access and stress (a model).

**How it shows.** One connection to a healthy leader went silent without a reset. A command still waited after 130 s, and a worker stayed alive and took no more tasks.

**Cause.** A POST has no time limit. `ClusterClient` probes on another connection, and waits for as long as that node says that it leads.

**Open.** No fix has been tried.

**Test.** `OpenHangsTest.aRequestIsRepeatedOnceItsConnectionIsSilent`, which is marked as a known bug.
