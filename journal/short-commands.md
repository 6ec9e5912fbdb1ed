# Short commands

`status`, `check` and a `verify` of 1,000 rows spend nearly all their time on setting up libraries, on one thread. Dropping the launcher's trial start had left them
within 0.9 to 1.0 times 0.6.0. A profile of `status --state` put 73 of its main thread's 160 samples into Jackson's first look at the ledger's records, and 34 into picocli.

All figures are median wall seconds of three or four runs in turn, on 8 cores of a machine with a load of 100 to 200. They vary by 15%.

| Change | Its own gain | Kept |
|---|---|---|
| `Preload` sets up TLS and JSON on other threads while picocli and the job file's parser start | With `--server`: `status` 1.15 → 0.75, `check` 1.12 → 0.81. With `--state`: 1.20 → 1.08, 1.32 → 1.15, and `verify` 1.61 → 1.54. | Yes |
| The list of commands reads only each one's description | `--help` 0.58 → 0.47 | Yes |
| Commands that scan nothing take the clients' class archive with `--state` too | `status` 1.17 → 0.92, tried on the archive of the next row. `check` got slower, 1.19 → 1.33, so it keeps the scanner's cache. | Yes |
| A static class archive, which can hold picocli's 170 old classes, together with the quick compiler alone for `--help` | `--help` 0.48 → 0.44, and nothing for `status` or `check` with `--server`. It is 20 MB larger. | Only the compiler |
| Preloading the ledger's five largest record types | None: `status` 0.98 → 1.17. We suppose that the main thread waits for Jackson's lock on its cache, behind types that it does not need. | No |

## A second profile

On an idle machine, `74c7fc02` did worse than the table above suggests: see the first column below. Profiles then showed three costs that no command needs.

| Change | What it had cost |
|---|---|
| `ReflectedConstructors`, with the JVM's native reflection | Jackson's method handles took 122 of its 474 samples. |
| The logger is named in `jvm.options` | The search for it opened 120 jars, in 21 of the main thread's 255 samples for `status`. |
| A command that succeeds returns from `main` | `System.exit` makes the same search, in 47 of 253 samples for `--help`. |
| `--state` preloads the readers of entries in the order of a replay, and no longer that of a reply | Not measured apart |

These are ratios to 0.6.0, of the medians of three runs in turn on eight cores, at a load of 15 to 75. Each figure is one such series, and they differ widely. `tools/short_commands` repeats this.

| | `74c7fc02`, idle | Without the return from `main` | With it, and a preload for writes | Goal |
|---|---|---|---|---|
| `--help` | 0.66 | 0.78, 0.81 | 0.46, 0.78 | 0.6 |
| `status --state` | 0.9 | 0.73, 0.66 | 0.63, 0.66 | 0.8 |
| `check --state` | 0.9 | 0.81, 0.68 | 0.96, 0.84 | 0.8 |
| `verify --state` | 0.96 | 0.78, 0.76 | 0.92, 0.91 | 0.75 |
| `status` and `check` with `--server` | 0.77 | | 0.62 and 0.72 | 0.8 |
| `cluster up` on old disks | 1.16 | | 0.82 | |

The preload for writes set up signing, native calls and Jackson's writers on a further thread. Just the commands that used it got slower, so it was removed (`git log -S WRITING_COMMANDS`). **What is left was not timed again.**
`verify` misses its goal narrowly, and `--help` and `check --state` are undecided.

These showed no gain in five to seven runs each: the serial collector, an archive at a fixed address, no performance counters, and an unlinked ahead-of-time cache for clients.
Neither did small pages, the quick compiler alone, or ignoring the cache's profiles for `verify`.

## A wrong measurement

The first comparison showed every goal but one met without any change: 0.72, 0.62 and 0.49 times 0.6.0. That copy of 0.6.0 had been made without its files' times, so the JVM
refused its caches, and the launcher hides that warning. Check an old build with `-XX:AOTMode=on` before timing it.
