# The journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries are not rewritten when the
product changes, so this index marks those that a later one has replaced. [The manual](../docs) describes today's product.

[`bugs/`](bugs/README.md) has a note on each bug, with an index by package. Many of the fixes up to 0.6.0 have given way to the rules in the first two sections.

## Custody: releases, audits and restores

- [One record of what an archive owes](obligations.md)
- [Evidence belongs to an archive](one-archive.md)
- [A permission needs positive evidence](last-check.md)
- [A waiver covers only what its giver was shown](marked-risks.md)
- [One entry and one link](one-entry-and-one-link.md)
- [A list names exactly its rows, and belongs to the archive](exact-lists.md)
- [The gate](the-gate.md) is **replaced in part** by [no-guess-at-the-gate.md](no-guess-at-the-gate.md).
- [Top-ups, and picking rows by their keys](top-ups.md)
- [A report claims only what it compared](reports-claim-what-they-compared.md)
- [Three reports from a record under faults](three-reports-from-a-record.md)
- [Advice for an archive that may be a copy](advice-in-copies.md)
- [How far an act or a cover reaches](reach-of-acts.md)
- [What a lost manifest does not show](what-a-loss-does-not-show.md)
- [How long owed rows are kept](owed-lifetimes.md)
- [Proving obligations](proving-obligations.md)
- [An erasure is a list of rows](erased-lists.md)
- [Rows without a list](rows-without-a-list.md)
- [Erasures](erasures.md) is **replaced in part** by [erased-lists.md](erased-lists.md).
- [What `erase --gone` may give up](accepting-losses.md)
- [Counts license no DELETE](counts-license-no-delete.md)
- [A released source that changes](released-shards.md) is **replaced in part** by [proving-obligations.md](proving-obligations.md).
- [Telling released files from late ones after a wipe](released-rosters.md)
- [Cleared sources](cleared-sources.md) is **replaced in part** by [the-gate.md](the-gate.md).
- [Audits that change nothing, and imports that prove themselves](audits-and-restores.md) is **replaced in part** by [proving-obligations.md](proving-obligations.md).
- [An audit's result has a name of its own](audit-results.md) is **replaced in part** by [proving-obligations.md](proving-obligations.md).
- [Findings, copies and backups](findings-copies-and-backups.md) is **replaced in part** by [obligations.md](obligations.md).
- [Removing evidence](removing-evidence.md)
- [A release writes each name by itself](whole-names.md)
- [What a command may print, and when it may exit with 0](command-safety.md)
- [What an edit adds to an obligation](amended-terms.md)
- [Erasures that 0.7.0 got wrong](doubtful-acts.md)
- [The jobs of an erasure](jobs-of-an-erasure.md)
- [Joining a bundle's history with the ledger's](joining-histories.md)
- [What a lost manifest may permit](lost-evidence.md)
- [No guess at the gate](no-guess-at-the-gate.md)
- [A waiver answers only the risks that it names](named-risks.md)
- [Outdated digests](outdated-digests.md)
- [What an acceptance owes](accepted-rows.md)
- [One record for alike readings](alike-readings.md)
- [Mending what 0.7.0 left, once](mending-at-the-upgrade.md)
- [Heirs that 0.7.0 has left in doubt](doubted-heirs.md)
- [Finding rows by tenant](finding-rows-by-tenant.md)
- [Leads on restores, recovery and the gate](leads-of-restores.md)
- [When a gate repeats a test](premises-of-a-gate.md)
- [The leads about erasures](leads-of-erasures.md)
- [A permission rests on recorded facts](recorded-facts.md)
- [The guarded deletion takes only the very files that were released](deleting-the-very-files.md)

## Whom to believe

- [What nothing can tell from a sound case](what-nothing-can-tell.md)
- [Pinned places](pinned-places.md)
- [Encryption keys and replication](keys-and-replicas.md)
- [One question for each file](one-question-for-each-file.md)
- [The gate counts listers](counting-listers.md)
- [Evidence from stores, in place of guesses](evidence-from-stores.md)
- [What a store or a node can still hide](what-a-store-can-hide.md) mends parts of that, and of [positive-news.md](positive-news.md).
- [Control nodes need positive news](positive-news.md)
- [Comparing the nodes' views of the input](comparing-views.md) is **replaced** by [pinned-places.md](pinned-places.md).
- [Listings that are wrong each time](listings-that-are-wrong-each-time.md) is **replaced in part** by [evidence-from-stores.md](evidence-from-stores.md).
- [Every scanned byte is confirmed](confirmed-reads.md) is **replaced in part** by [comparing-reads.md](comparing-reads.md).
- [A second read is compared, and not hashed](comparing-reads.md)
- [An ETag's MD5 against a second download](confirming-by-etag.md)
- [A file's checksum stays SHA-256](file-hash.md)
- [Confirming that a row is absent](hidden-rows.md) is **replaced in part** by [confirmed-reads.md](confirmed-reads.md).
- [Reading once](reading-once.md) is **replaced in part** by [confirmed-reads.md](confirmed-reads.md).
- [A file that cannot be read again](read-errors.md)
- [Versions of local files](local-versions.md)
- [Seeing that two folders are one](folder-identity.md)
- [Deciding overlap on text](paths-and-overlap.md) is **replaced in part** by [folder-identity.md](folder-identity.md).
- [Evidence against an assumption](evidence-against-assumptions.md)
- [Replicas, full pools, and tables that change after their release](replicas-and-changed-tables.md)
- [What became of the leads on databases](leads-of-databases.md)

## Verdicts and the ledger

- [What voids a verdict, and what a verdict is bound to](generations.md)
- [Rules that run in the replay](rules-in-replay.md)
- [One home for the rules](one-home-for-the-rules.md) is **replaced in part** by [ledger-format-6.md](ledger-format-6.md).
- [An archive that keeps taking writes](live-archive.md)
- [Rules that span the files of a listing](rules-that-span-files.md)
- [Tasks are remembered by the hash of their inputs](tasks-by-hash.md)
- [A repair costs its own files: inherited scans, not inventories](inherited-scans.md)
- [A file is not read again for a range that it cannot touch](skipping-files.md)
- [One catalog for each archive](catalog.md)
- [Late rows cost what they hold](late-rows.md)
- [Where a gate's time goes, and what the timer reads](gates-and-the-timer.md)
- [Unmapped tenants, other months' folders, and `map`](rows-that-no-shard-has.md)
- [Reports that said what was not so](false-reports.md)
- [Trying the upgrade with the real old programs](release-trials.md)
- [Ledger format 7](ledger-format-7.md)
- [Ledger format 6](ledger-format-6.md)
- [Ledger format 5](ledger-format-5.md) is **replaced** by [ledger-format-6.md](ledger-format-6.md).
- [Ledger format 4](ledger-format-4.md) is **replaced** by [ledger-format-5.md](ledger-format-5.md).

## Encoding and hashing

- [The row encoding](row-encoding.md)
- [The row hash](row-hash.md)
- [The proof of the bound](the-bound.md)
- [The set hash](set-hash.md)
- [Review of the encoding, the row hash and the bound](hash-review.md)
- [Values stored as text](text-values.md)
- [Nested values, `jsonb`, and columns added after a release](nested-values.md)
- [What a footer says about values](writers-meanings.md)
- [Hashing columns as their files encode them](hashing-encoded-columns.md)

## Comparing, and naming bad keys

- [No single error in a worker gives a pass](single-errors.md)
- [A bad worker is named, and sound data is not blamed](outvoted-workers.md)
- [Top-ups, skipped files, audits and erasures no longer rest on one computation](second-computations.md)
- [Which bucket a key falls in](buckets.md)
- [Proving "exactly once"](uniqueness.md) is **replaced in part** by [work-store-requests.md](work-store-requests.md).
- [Naming bad keys at little cost](naming-bad-keys.md)
- [Locating keys without reading the whole index](locating-keys.md)
- [Every offending key](every-offending-key.md)
- [Read again, or keep a record of every row?](join-records.md) is **replaced in part** by [reading-once.md](reading-once.md).
- [One shard of a billion unsorted rows](huge-shard.md)

## Input

- [The seam for inputs](input-seam.md)
- [Planning Iceberg and Delta tables](table-planners.md)
- [A table in the place of a listing](table-wiring.md) is **replaced in part** by [table-speed.md](table-speed.md).
- [Planning a table once](table-speed.md)
- [Reading PostgreSQL and MySQL](reading-databases.md)
- [A release compares the database](database-release.md)
- [A table as the source](database-source.md)
- [Reading a database less](database-speed.md)
- [Change capture and the guarded script](change-capture.md)
- [Shards as they are really made](shard-rules.md)
- [The shard map as bytes](shard-map.md)
- [The Parquet reader](parquet-reader.md)
- [Checking that an archive reads back](reading-back.md)
- [Flipped bits against three engines](flipped-bits.md)
- [One memory budget for all readers](reader-memory.md)
- [What init may guess](what-init-may-guess.md)
- [Estimating 100 million files from a few hundred requests](sampling-a-listing.md)
- [What else a footer says, and who believes it](second-schemas.md)
- [Defaults, units, intervals and renamed columns](columns-of-real-tables.md)
- [What a deletion from a database may rest on](database-guards.md)
- [Reading CSV exactly](reading-csv-exactly.md)
- [What engines read from a table](what-engines-read.md)
- [Tables with a past](table-histories.md)
- [Ordinary files pass, with warnings](ordinary-files.md)
- [CSV as a source or an archive](csv.md)
- [Tables without a shard column](tables-without-a-shard-column.md)
- [Tables without a unique key](tables-without-a-unique-key.md)
- [A trial of the last fixes of twins, deletions and erasures](a-trial-of-twins-and-erasures.md)
- [The leads on files, stores and tables](leads-of-files.md)

## Stores

- [Pacing a store that throttles](pacing-a-throttled-store.md)
- [Listing by ranges on a store whose order is unknown](listing-by-ranges.md)
- [Splitting ranges without knowing the keys](splitting-ranges.md)
- [Listing 7 million directories](listing-7-million.md)
- [S3 requests without the SDK's client](s3-client.md)
- [A warm worker over TLS: what was left above the floor](transport-floor.md)
- [The S3 transport again: Netty and BoringSSL in place of the CRT](netty-transport.md)
- [The S3 transport: the AWS CRT against the JDK's TLS](s3-transport.md) is **replaced** by [netty-transport.md](netty-transport.md).
- [Whose fault is a failed request?](s3-failures.md) is **replaced in part** by [pacing-a-throttled-store.md](pacing-a-throttled-store.md).
- [A store that falls behind](a-store-that-falls-behind.md)
- [Hedged requests, and a record of each store's waits](hedged-requests.md)
- [A cap on requests, and the real bill](request-cap-and-bill.md)

## The log and the cluster

- [A slow link is not a dead one](slow-or-dead-links.md)
- [Fitting Ratis under the ledger](ratis.md)
- [A control node that returns with an old or empty disk](old-disks.md)
- [Adding and removing control nodes](changing-the-members.md)
- [Marks that cannot mislead](marks-that-cannot-mislead.md)
- [A majority that is up, answers](a-majority-answers.md)
- [Reads that wait for no mark](reads-without-marks.md)
- [Reads that wait behind the leader's writes](reads-behind-writes.md)
- [Replacing a control node at a new address](replacing-a-node.md)
- [Sending snapshots without filling the heap](sending-snapshots.md)
- [Stalls of the log](stuck-follower.md)
- [The silences of 6 to 10 s](silences-under-load.md)
- [Telling a torn write from a lost void](local-log.md)
- [The local cluster](local-cluster.md)
- [Credentials: certificates for control nodes, signed tokens for the rest](credentials.md)
- [Making a revocation take effect](revocation.md)
- [The client: start-up, and fail-over without a time limit](http-client.md) is **replaced in part** by [http-server.md](http-server.md).
- [The control nodes' HTTP server: Jetty in place of the JDK's](http-server.md)
- [Short commands](short-commands.md)
- [A bound on every reply](bounded-replies.md)
- [A new leader gave up at its first snapshot](first-snapshot-race.md)
- [A lease against recoveries](epoch-lease.md)
- [Clients keep checkpoints of the ledger](client-checkpoints.md)
- [The leads on the service and the replicated log](leads-of-service.md)

## Scheduling and scale

- [Sharing workers among jobs, and faults that belong to a worker](sharing-workers.md)
- [Which tasks get a second copy](stragglers.md)
- [Spot workers lose little](spot-workers.md)
- [An outage pauses a run, and never ends it](waiting-out-outages.md)
- [The fleet scenarios](fleet-scenarios.md)
- [What each fault costs a running job](cost-of-faults.md)
- [The sizes of the last scans, second reads and joins](task-sizes.md)
- [Small tasks that wait for S3](light-tasks.md)
- [Recording the chunks that are scanned during a listing](early-scans.md)
- [Progress that stood still](progress-between-scans.md)
- [Uniqueness tasks that carried their whole shard](large-task-descriptions.md) is **replaced in part** by [work-store-requests.md](work-store-requests.md).
- [The leader's heap at 120 million files](leader-heap.md) is **replaced in part** by [a-hundred-jobs.md](a-hundred-jobs.md).
- [A fail-over with 1,000 workers](fail-over-at-scale.md)
- [Equal requests for `status` share an answer](shared-status.md)
- [Scaling out](scaling-out.md)
- [Gates and tails at 120 million files](gates-and-tails-at-scale.md)
- [A hundred jobs and a billion files in 2 GB](a-hundred-jobs.md)
- [Commands on 10,000 shards](many-shards.md)
- [Dying workers, and 2,000 shards, on many machines](spot-fleet-run.md)
- [Straight-line code on the leader](straight-line-code.md)
- [Scanning an export that has not finished](unfinished-exports.md)
- [An expiry rule that cost a request for each file](expiry-by-the-rules.md)
- [Commands that cost what they touch](work-follows-the-change.md)
- [Fewer requests to the work store, and a linear check of keys](work-store-requests.md)
- [A million files under writes](live-archive-load.md)
- [Verifying 200 billion rows for real](two-hundred-billion-rows.md)
- [A whole job on real machines](a-whole-job-on-real-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [Twenty billion rows, from the job to its releases](twenty-billion-rows.md)
- [The goals for scale, on an idle machine](scale-on-an-idle-machine.md)
- [Scale runs and sizing of 0.3.0](scale-runs-of-0.3.0.md) is **replaced** by [two-hundred-billion-rows.md](two-hundred-billion-rows.md).
- [The control plane's figures in 0.3.0](control-plane-0.3.0.md) is **replaced** by [gates-and-tails-at-scale.md](gates-and-tails-at-scale.md).

## Speed

- [Speed: from the baseline to now](speed.md)
- [The baseline](baseline.md)
- [A benchmark that the product is not tuned to](benchmark.md)
- [Against 0.3.0, 0.4.0 and the fastest peers](against-the-fastest-0.5.md)
- [Against 0.3.0 and the fastest peers: what was reached](against-the-fastest.md) is **replaced** by [against-the-fastest-0.5.md](against-the-fastest-0.5.md).
- [What a row costs after its hash](costs-after-the-hash.md)
- [Nested columns, and the speed of decoding](decoding-speed.md)
- [Assembling nested values a batch at a time](nested-batches.md)
- [A window on a large page](page-windows.md)
- [What is left to gain in the reader](reader-floors.md)
- [`nested`, `columns` and `pages` again](tables-on-which-we-lose.md)
- [Three new tables, Brotli, and gzip in an archive](other-codecs.md)
- [Snappy: a decoder in Java against the library from clang](snappy.md) is **replaced in part** by [kernels-for-avx2.md](kernels-for-avx2.md).
- [Inflating in vector lanes without gathers](inflate-in-lanes.md)
- [Kernels for processors without AVX-512](kernels-for-avx2.md)
- [What a warm worker gains depends on its processor](warm-worker-by-processor.md)
- [The cold job had become dearer than 0.8.0's](cold-job-regression.md)
- [SHA-256 of 16 files at once: built, and removed](sha-256-in-lanes.md)
- [Large files without a copy on disk](large-files.md)
- [Sharing one row group among threads](cutting-row-groups.md)
- [Half a million tiny files](tiny-files.md)
- [One pool of input buffers for a worker](one-pool-of-buffers.md)
- [Where a run's cores stand idle](idle-time.md)
- [What a cold process pays over a warm one](cold-start.md)
- [The JVM's warm-up on many cores](warm-up.md)
- [The JVM's flags and caches on tables that it was not trained on](compiler-flags.md)
- [The launcher: builds and start-up time](launcher.md)
- [What the checks of 0.6.0 cost](cost-of-the-checks.md)
- [What obligations and pinned places cost](cost-of-the-rules.md)
- [What the fixes after 0.7.0 cost](cost-of-the-fixes.md)
- [What the five cures cost](cost-of-the-cures.md)
- [What the fixes of 0.10.0 cost](cost-of-0.10.md)

## Testing

- [Every promise, and what checks it](promises.md)
- [One seed for the ledger, the coordinator and the tasks](simulation.md)
- [An oracle that compares values, in SQL](oracle.md)
- [The reproductions of old bugs, replayed on the new rules](replaying-old-bugs.md)
- [A random operator hunts for lost rows](random-operator.md)
- [Fault runs: a checker that knows the rows, and faults that bite](fault-runs.md)
- [Do the tests notice a missing defence?](mutation-testing.md)
- [The whole suite on two cores](two-cores.md)
- [The fast tier](fast-tier.md)
- [Compiling only what has changed](changed-files.md)
- [Verification below custody](verification-below-custody.md)
- [The time of the whole suite](time-of-ci.md)
- [The generator computes rows and never stores them](generator.md)
- [A test store for 7 million directories](a-store-for-7-million.md)
- [Trying to lose a row through the command line](careless-operator-review.md)
- [Trying to lose a row again, after the work on speed](careless-operator-review-0.5.md)
- [Tests that were changed or removed](changed-tests.md)
- [The changes to existing tests since 0.9.0](changed-tests-0.10.md)
- [The outcome of every known bug of 0.9.0](outcomes-of-known-bugs.md)
- [Trying the testers' own fixes](late-fixes-tried-again.md)
- [Fault tests that were replaced, read by a second model](replaced-fault-tests.md)
- [Fault tests that changed after 0.4.0, read by a second model](replaced-fault-tests-0.5.md)
- [Tests changed for 0.6.0](replaced-tests-0.6.md)
- [An exact oracle for erasures and restores](random-operator-moves.md)
- [The open refusals around erasures](refusals-around-erasures.md)

## The manual

- [A manual by task](a-manual-by-task.md)
- [Room in the manual for new features](room-for-new-features.md)
- [A newcomer's trial, and the manual's last reading](a-newcomers-trial.md)
- [Plain words in the manual](plain-words.md)
- [The formats of manifests and bundles](evidence-formats.md)
- [Shortening the manual](shortening-the-manual.md) is **replaced** by [a-manual-by-task.md](a-manual-by-task.md).
- [What became of the manual's false statements](false-statements.md)
- [Refusals of two sentences, with a side and a path](short-refusals.md)
