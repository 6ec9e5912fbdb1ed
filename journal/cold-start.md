# What a cold process pays over a warm one

**Both goals were missed.** A job of 1,000 rows takes 5.4 to 6.9 CPU seconds, not under 5, and a cold run of 4 GB takes 1.6 times a warm one
(`invoices`; 2.3 times on `tiny`), not 1.15. The work here saves 10 to 13% of a cold run. It replaces the settings of
[compiler-flags.md](compiler-flags.md).

All figures are CPU seconds at 0.4 of full size, on 8 cores of a 32-core VM whose load average was 40 to 200. The same run varied by 10 to 20%,
and the VM has no counters of instructions. So we read the compilers' threads from `schedstat`, split a profile's samples by tier, and for close
calls ran both variants at once, on 4 cores each, and then swapped the cores. Nothing was measured at full size or on 32 cores, so the run of
188 s against 157 in [against-the-fastest.md](against-the-fastest.md) is still unexplained.

## Result

One jar, with 0.4.0's flags and rules of training against the new ones. Both trained on the new tables. Median (range) of three in turn.
The flags marked below as removed last were still in place.

| | 0.4.0's settings | New | Optimising compiler | Vector trial |
|---|---|---|---|---|
| 1,000 rows | 7.9 (7.5–8.0) | 6.9 (6.4–6.9) | 2.1 → 0.8 | |
| `nested` | 54.6 (51.6–60.6) | 47.8 (44.0–49.8) | 6.8 → 3.1 | 1.7 → 0.5 |
| `invoices` | 55.7 (54.5–57.3) | 50.3 (49.7–50.5) | 6.9 → 3.0 | 1.0 → 0.4 |
| `invoices`, three jobs in one JVM (one run) | 56.4, 39.2, 35.4 | 52.9, 38.2, 33.8 | | |
| `tiny`, the same | 53.5, 28.7, 23.5 | 45.5, 25.5, 20.1 | | |

What a cold run of `columns` still pays: 2.7 s for the optimising compiler (C2), 2 s for the quick one (C1) on some 5,000 methods, 1.7 s in the
interpreter, 2.2 s in C1's code, and 3 to 8 s in the kernel, much of it for touching 3 GB for the first time. A program that only touches memory
took 0.6 s a GB here, and 0.9 to 1.4 s with huge pages, presumably since the host must first back them.
JDK 25 caches no compiled methods, so most of this stays until a JDK does.

Of a 1,000-row job, C1 takes 1.5 s, the interpreter 1.3, C2 0.7 and the kernel 0.7. Jackson's introspection is the largest single caller, with
0.7 s, and picocli and the set-up of zstd's bindings take 0.15 s each. Ed25519 takes 0.01, and the launcher 0.04.

## How the JVM uses stored profiles

The compilation logs made sense only with these rules of HotSpot's policy in hand.

- A method that C2 compiled in the training goes to C1 without profiling, and to C2 at its next notification, however cold it is in this run.
  The old training had made class generation, Jackson and manifest parsing hot. Now a compiler directive keeps C2 to row code during the training.
- If that notification comes from a loop, the method is compiled for entry in mid-call, and then again. That was 28% of C2's time. Notifications
  now come after 2^10 calls or 2^20 iterations, so that a loop over 1,024 rows is noticed by its calls.
- A method in which C1 finds nothing to profile goes to C2 at its first notification, with all that it calls. That is why frequent notifications
  cost a second, and why the thresholds of the class-file API and of Jackson are scaled.

## Each setting alone

One or two runs each unless stated, so only differences that the compilers' own times confirm mean much.

| Taken away | Effect | Kept |
|---|---|---|
| The ahead-of-time cache | 1,000 rows 5.6 → 9.3; `columns` 37 → 49 | Yes |
| Its profiles | `columns` +8%, at once | Yes |
| Four of the five training tables | At once: `columns` +7%, `invoices` +6%, `readings` +6%, `nested` −3%. In turn, `columns` was once 14% *faster*. | Yes |
| The internal call, for `--add-modules` | 1,000 rows 5.6 → 8.8; `columns` 37 → 58 | Yes |
| The clients' class archive | `status` from a cluster 1.6 → 2.3 | Yes |
| C1's thresholds | C1 +0.7 on `columns`, +1.1 on `readings` | Yes |
| C2's thresholds, with `ProfileMaturityPercentage` | `columns` +3%, at once; on `readings` C2 +2.5, and less time in C1's code | Yes |
| The frequencies of notifications | C2 +1.8 and +2.1; C1's code +3 on `columns` | Yes |
| Scaling for the class-file API and Jackson | 1,000 rows: C2 +0.5 | Yes |
| The two limits on inlining | C2 +1.9 on `columns`, +4.9 on `readings` | Yes |
| Scaling for vector kernels | The trials +1.8 on `columns` | Yes |
| A second C1 thread (`CICompilerCount=6`) | Three runs: interpreter +0.9 on `columns` and +0.5 on `pages`, where the total did not change. It costs 1,000 rows 0.3. | Yes, narrowly |
| Huge pages | `invoices` +2%, at once; `columns` no change | Yes, narrowly |
| Half of the young generation | Twice the pauses, and the collector +0.3 | Yes: only a constant |
| Thresholds times 4 for `status` and its like | +0.15 of 1.4 | Yes |
| Shorter delays of profiling (four flags) | None | No: `7563143` has them |
| The two least numbers of calls | None, in three runs on two tables | No, removed last |
| The four `dontinline` patterns | None on `pages`, in three runs; `columns` was within its noise. No kernel allocated in 8 trials. | No, removed last |
| Scaling for AES | None, once the training has it | Only in the training, removed last |
| Making the trial wait for its kernels | None on `pages`, at once | No, removed last: `e6abbd5` has it |

The flags of one row were removed together, and not one by one. `control.jsa` was added for the first fail-over, and was not timed here.

## The vector trial

The trial ran emulated vector code until its kernels counted as hot, and C2 then compiled the emulation too. Alone in a process, the two trials
took 2.8 s with the thresholds scaled by 0.1, 1.4 s with 0.01 and 1.1 s with 0.003. At 0.005, none of 24 trials on crowded cores allocated a
vector. Since a trial is cheaper, it now begins after 32 MB, not 128.

## What failed

- **High thresholds for all code, scaled down by 16 for the packages of row code.** C2's time fell by 2 s, and the interpreter and C1's code took it
  back: the JDK's small methods that row code calls stayed in C1's code, whose counters all threads share. One factor scales every threshold of a
  method, so code that runs once a page was optimised as early as loops.
- **Row code that waits for its compilation.** It saved about 1 s of slow code, and cost 1,000 rows 0.6 s of wall time.
- **Training on start-up code with low thresholds,** so that it skips profiling: 5,600 methods were compiled in place of 2,400, for no gain.
- **Fewer loop optimisations** saved 0.4 s of C2, and the compiled code of two tables was slower by more.
- **Less inlining in C1** saved 0.3 s of compiling, and its code was slower by as much.
- **The parallel collector, huge pages for `malloc`, earlier promotion, a heap that never shrinks:** no gain. **Regions of 1 MB** saved `columns` 0.7 GB and
  about 4 s, and cost `readings` 0.6 GB.
- **No customising of method handles** had 6,000 classes generated in place of 720.
- **An ahead-of-time cache for clients** saved `status` 12%, which is not worth a fourth training.
- **A wrong guess:** that trained methods often wait for classes which another table never initialises. On `invoices`, 4 of 148 did.
- **A doubtful series.** Our first comparison of cold and warm added a folder to the class path of a moved build. The JVM drops the cache in that
  case, as we saw later, so those figures are left out.

The native libraries that stay in the temporary folder, such as `deflate*.tmp`, are aircompressor's. It registers them for deletion at exit, so
a process that is killed leaves them behind. We did not change that.

## The removed flags came back

The table's last four rows were measured at 0.4 of full size, on a machine with a load of 40 to 200. At full size on idle 8-core VMs, the build without those
eleven flags (`b96b275`) was slower than one from before their removal (`97d4054`) on five of seven workloads, and level on two. On `audit` it was 110 CPU seconds against 97, in five
runs in turn. We then ran one build under three sets of flags, four times in turn:

| CPU seconds | Without them | With the flag for AES | With all |
|---|---|---|---|
| `invoices` | 110.7 | 107.0 | 103.8 |
| `columns` | 95.4 | 93.1 | 90.9 |
| `audit` | 90.7 | 100.2 | 87.1 |
| `nested` | 120.9 | 117.6 | 123.1 |
| `readings` | 90.9 | 99.8 | 94.5 |

`938504f` restored them on the first three rows, which finished first, and its message claims 4 to 6%. Over all five the gain is 2%, and within the noise. They stay,
since the first series points the same way. The lesson is that a flag worth 2% cannot be judged on these hosts in under ten runs.
