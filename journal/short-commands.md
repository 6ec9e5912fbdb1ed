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

## A wrong measurement

The first comparison showed every goal but one met without any change: 0.72, 0.62 and 0.49 times 0.6.0. That copy of 0.6.0 had been made without its files' times, so the JVM
refused its caches, and the launcher hides that warning. Check an old build with `-XX:AOTMode=on` before timing it.
