# Compiling only what has changed

Written for 0.9.0.

**Problem.** After a one-line edit, one test took 106 s on eight busy cores, and 116 s of CPU. Maven's compiler plugin takes any change
for a reason to compile all 1,968 files. The goal was 15 s.

| Option | Outcome |
|---|---|
| The plugin's `useIncrementalCompilation=false` | Not tried. It compiles only the edited files, so a changed signature or constant would leave stale callers, which fail only at run time. |
| Several Maven modules | Not tried. The tests of `control` use nearly everything, so most edits would still compile most files. |
| Delete the classes of changed files and of their direct users, and compile what is missing | Chosen: `tools/compile/changed.py`. |

The script keeps no state. A class file names every class that it uses, also one whose constant was inlined, so a search of the class
files finds the users. It deletes before it compiles, so a failed run leaves the same work for the next. It runs `javac` with only the quick compiler of the JVM.

`scripts/test only JudgeTest` on 8 cores of an AMD EPYC, once each, while others were beginning to use the machine:

| Edited | Seconds | CPU seconds |
|---|---|---|
| Nothing | 4.0 | 9.4 |
| `Round`, with one user | 6.0 | 12.7 |
| `Judge` | 8.3 | 16.3 |
| `Job`, which hundreds of files use | 21.7 | 31.1 |

So the goal is met except for the most used classes. The 106 s came from busier cores, so the CPU seconds are the fairer comparison: 116 against 13 to 31.
Comparing signatures before and after would spare the users of a class whose body alone has changed. That was not built.

**A wrong guess.** I took direct users for enough, apart from inheritance. Within the hour a raised `ReaderVersion.CURRENT` left stale
classes: `Decision.READER` copies it, and the users of that copy name only `Decision`. A file that copies a changed class's constant, or inherits from it,
now counts as changed itself. The table above was measured before that. The test is a pattern in the source, so the whole suite still compiles everything, which Error Prone needs anyway.
