# Verification below custody

Written for 0.9.0.

**Problem.** A review found that custody, the code that protects rows after their source is deleted, was 12,100 of `control`'s 29,000
lines, and that ten of the 17 classes of `control.verify` imported it. A newcomer could not follow a job to its certificates without
meeting erasures. `worker` had 73 classes in one folder.

**What moved.** `release`, `proof`, `erase`, `audit` and `export` went under `control.custody`. `TopUpStage`, `ProofStage`,
`RepairAdvice`, `StoreReview` and `StoppedScript` went to `control.custody.run`. `worker` was split by task family. No logic changed, and the fast tier passed unchanged.

**The seam.** The review proposed one interface that `Round` calls. That was not enough, since `Verification` itself starts audits,
reviews lists and releases. So there are two: `RunHooks` lives as long as a run, and makes a `RoundHooks` for each round. Each has one
implementation, and exists for the direction of the imports, which `LayeringTest` enforces for `worker` too.

Three things did not fit the plan:

- `offenders --all` compares like a round and advises like custody. It needs both, so it is a package above them, `control.offenders`.
- Certificates were worded in `release.Statements`. That method had one caller, `Decisions`, and moved there.
- `TaskContext` opened database slices through `DatabaseRunner`, which closed a cycle between the new packages. The connections are now `worker.runtime.DatabaseConnections`.

**Cost.** Many classes and methods of `worker` that were private to the package are now public.

**Not done.** `control.verify` still uses the records of `rules.custody`, since a verdict of a released shard depends on what it owes.
`ChangeDetector` still does several jobs.
