# The leads on the service and the replicated log

Models drew these from 0.7.0's journal and code, or saw them once.

| Lead | Outcome |
|---|---|
| A power loss, or a kill of the helper process, cuts a redirected list of files. | Open, and not tried again. No program can make [a shell's redirection atomic](whole-names.md), which is why `--out` exists. |
| The marks miss a rollback of the last tenth of a second. | No deletion is permitted in that time. Not run again. |
| A process limit after the trial start ends the JVM with 1. | [Fixed](bugs/jvm-start-exits-as-mismatch.md) |
| `init` gives two jobs one name. | [Fixed](bugs/init-gives-two-jobs-one-name.md) |
| Advice lacks `--reason`. | [Fixed](bugs/advice-cannot-be-run.md) |
| `bytesFetched` omits repeated requests. | Fixed, with `AmazonTest.aReadThatIsRepeatedCountsTwice` |
| Other jobs' gates starve `verify` for 330 s. | [Fixed](bugs/erase-starved-by-other-job.md) |
| `status` lags 11 s after a fail-over. | Merely slow, and not reduced. It is [a backlog of 500 reads a second](scale-on-an-idle-machine.md), and the longest silence was 1.2 s. |
| One `verify` on a cluster took 72.9 s against 10. | Merely slow, and unexplained: no log of it was kept. |
| Stray errors hold the bound on requests at its least. | Merely slow, and [chosen](pacing-a-throttled-store.md) |
| Some evidence is never removed, such as an abandoned run's manifests. | Open: `OpenLeftoversTest`. Sweeping all that the ledger does not name was weighed again and not built, since it would also delete [the only record of a lost release](bugs/known-k35-manifests-stay.md), to save only room. |
| SeaweedFS can run out of memory as a work store. | That is SeaweedFS's own limit, and the manual has its flags. Not run again. |
| Tokens never expire, a stolen worker's token can cause a false pass, and a revoked control node cannot be replaced. | Unchanged. These are stated limits, and each cure would be a feature. |
| A new leader begins `offenders --all` and a half-done listing again. | Merely slow. Finished scans are kept. |
| A majority on starved cores does not answer within 20 s. | Open: `OpenBusyRestartTest`, and `tools/faults costs busy-restart`. [The JVMs' start alone](cost-of-faults.md) takes more CPU time than the nodes get in 20 s. Nothing was tried. |
| A one-file repair of 10,000 shards takes 22 s. | Merely slow |
| The manual dropped two promises of 20 s. | Both are back, in `replication.md` and `api.md`. By the code, Jetty's connections get the keep-alive that misses a dead caller, but no test shows it. |
| A new cluster cannot lose a node. | [Fixed](bugs/new-cluster-cannot-lose-a-node.md) |
| `TimerListingTest` failed once. | [Fixed](bugs/busy-jobs-share-no-listing.md) |
| `ServerLimitsTest` waited for a further lease. | [Fixed](bugs/lost-slice-waits-for-two-leases.md) |
| `ControlPlaneLoadTest`'s bound rose from 250 to 400. | Open: `thatReleaseTakesNoMoreRequestsThanOneListingNeeds`. The requests are the gate's precautions, so none was dropped. The workload is still `--only-counts`. |
| `MajorityTest`, the simulation and the fault checker were loosened. | See [the changed tests](changed-tests.md). Unchanged since. |
| A restart waits for an absent node whose mark was deleted, and three like cases. | Open: `OpenSilencesTest`. No cure was found that [keeps the model safe](marks-that-cannot-mislead.md#the-silences-that-stay), and no new one was tried. |
| A blank value in a request widens an act. | [Fixed](bugs/blank-value-widens-an-act.md) |
| A revoked worker's passed audit stays. | [Fixed](bugs/revocation-spares-last-audit.md), in ledger format 11 |
| `offenders` works on after its reader has ended. | [Fixed](bugs/offenders-works-on-without-a-reader.md) |
| `inspect-evidence --key` without a key exits with 1. | [Fixed](bugs/missing-key-looks-like-forgery.md) |
| `init` on a full disk leaves an empty job file. | [Fixed](bugs/init-leaves-cut-job-file.md) |
| `retire --shards` passes over a shard that the job lacks. | [Fixed](bugs/retire-passes-over-absent-shard.md) |
| If no worker can list, `verify --json` keeps an old VERIFIED. | It does, and exits with 3. Unchanged, since a verdict stands until a listing shows a change, and the gate makes its own listing. |
| A worker that dies while fetching ahead gets a sound file refused. | Fixed, with `LostWorkerTest.aFileThatStopsWorkersWhileItIsFetchedIsNotTakenForTheOneBefore` |
| Runs on a full disk, or a hung or throttled bucket, do not end. | [Fixed](bugs/throttled-run-never-ends.md), and [now on time](bugs/outage-limit-ends-late-or-early.md) |
| With four slots, a `check` beside 20 jobs takes 24 s. | Merely slow |
| A store that workers have never reached ends a run in 50 s. | No bug: its address may be mistyped. `OutageTest` shows it, and the manual now says so. |
| A reader fetches maps, scripts and bounds. | [Fixed](bugs/reader-fetches-maps-and-slices.md) |
| A bundle holds a table's slices unencrypted. | Unchanged. The manual says what anyone can read in a bundle. |
| An audit cancels a running gate. | [Fixed](bugs/audits-starve-a-slow-gate.md), and [`offenders --all` too](bugs/offenders-all-starved-by-other-job.md) |
| Decisions search messages. | [Fixed in part](bugs/decisions-search-messages.md) |

The log's long checks ran on `e9275759`. In `scripts/model-check full`, the 22 rules held and the 25 weakened ones failed, as they must. `RandomFaultsTest` passed 40 rounds in each of its four settings.
