# The launcher: builds and start-up time

## Builds

`./shardproof` has to build when the sources change, while a cluster may be running from the last build, twenty
other launchers may be starting, and `mvn test` may be writing to `target/`. A JVM opens its jars lazily, so replacing
one under a running node breaks it much later.

So a build is an immutable folder, `.build/HASH`, made from a copy of the sources and renamed into place.

- **Named by content, not by time.** Copying a checkout changes its times, and the copy would then need Maven and a
  network. Hashing the sources is affordable: the whole launcher took 37 ms up to the `exec` (10 runs).
- **Cleared away by lock.** The launcher opens the main jar, takes a shared `flock` and becomes the JVM, which inherits
  the lock. A later build removes only folders that it can lock exclusively.
- **Wrong at first.** The launcher hashed the sources, waited for the build lock, and then copied them. An edit during
  the wait would have stored new code under the old name, to be run again once the edit was undone. Now the copy is
  what gets hashed.

## Start-up

The goals were a 1,000-row `verify` in 2 s and `status` in 1 s, as whole processes. Such a `verify` loads about 5,000
classes. The build therefore runs a small job, `WarmUp`, and keeps what the JVM loaded.

The plan was JDK 25's ahead-of-time cache. A first trial supported it: a 1,000-row `generate` fell from 2.46 s to
1.13 s. For `status` it then gained nothing. The class-loading log showed why: with linked classes the JVM loads all
6,700 cached classes before `main`, and `status` uses about 3,300. It also leaves out picocli, whose class files are old.

Five interleaved runs each, pinned to two cores of a 32-core machine whose load average was 39 to 66, with `--state`.
Wall times are inflated by that load, so the choice rests on CPU time.

| Seconds: median wall (range), CPU | `status` | `verify`, 1,000 rows |
|---|---|---|
| No cache | 1.07 (0.99–1.23), 1.81 | 4.22 (3.11–4.31), 6.21 |
| `-XX:AOTCache` | 1.05 (0.95–1.16), 1.91 | 2.45 (2.29–2.92), 4.31 |
| `-XX:AOTCache`, without class linking | 0.74 (0.72–0.86), 1.32 | 2.82 (2.39–3.56), 4.66 |
| Dynamic class archive (`-XX:SharedArchiveFile`) | 0.71 (0.66–0.74), 1.18 | 2.76 (1.91–3.08), 4.02 |
| The same, with the quick compiler only | 0.59 (0.55–0.73), 0.86 | 2.18 (1.30–2.36), 2.63 |

The older dynamic archive won, and clients of a cluster still use it. That trial put every command's classes into one
cache and had only two cores; a second one, for scans alone, came out the other way ([warm-up.md](warm-up.md)).
The archive holds no method profiles from a toy run, and no machine code for the processor
that built a release. Commands that only read verdicts get the quick compiler alone. `verify` cannot, since its size is
unknown when the JVM starts.

Two more things that were seen with the ahead-of-time cache: `--add-modules jdk.incubator.vector` cost 0.35 s a start
and printed a warning each time, and a heap of 40 GB turned the cache off without a word.

## A start that fails

A JVM that cannot start exits with 1, which also means MISMATCH.

| Option | Outcome |
|---|---|
| A trial start before each command | It slows every command, and a limit can still be reached between the trial and the start. |
| Remember a trial that passed, with its flags, limits, cgroup, JDK and boot | Used in 0.7.0. `--help` fell from 0.78, 0.75 and 0.58 s to 0.68, 0.70 and 0.56, but the gap grew to days. |
| A flag that makes the JVM abort instead | We know of none outside its debug builds. |
| **Stay as the JVM's parent, and have a MISMATCH reported as 101** | At first rejected, since a signal that cannot be caught would miss the JVM, and a killed `release` would go on. `setpriv --pdeathsig KILL` closes that in the kernel. A thread that watches the parent would leave it some milliseconds. |

A node still replaces the launcher, because supervisors pause it and read its limits by process id. A worker makes a trial first, and so does every command on a machine without `setpriv`.

## Its statuses and options

`./shardproof` builds into `.build/` if the sources have changed, and exits with 70 if it cannot. `JAVA_HOME` chooses the JDK.
`SHARDPROOF_JAVA_OPTS` adds flags such as `-Xmx8g`. A JVM that cannot start would exit with 1, like a MISMATCH, so the launcher exits with 70 in its place. A JVM that crashes, or that the system refuses memory, ends with 134. Only nodes then write the JVM's report,
since it goes to standard output too; `-XX:-SuppressFatalErrorMessage` turns it on for other commands.
`--home` and `--java-home` print the
build's folder and the JDK's. In a checkout, `scripts/package` packs a release archive into `dist/`.
