# Small tasks that wait for S3

**Problem.** A worker's cores were 72% busy over a job of 19 million rows. Its debug log now gives each task's start and length. The
scans kept the cores busy, and the idle time lay before and after them. The benchmark had hidden most of it, since its work store was a
local folder. With that in S3 too, at 30 ms a request and on 5 cores:

| Tasks | Count | Mean, s | Span before, s | After |
|---|---|---|---|---|
| Merge, Seal, Inspect and Compare | 485 | 0.03 to 0.8 | 4.0 | 2.1 |
| Extract | 276 | 0.35 | 6.6 | 2.0 |
| Join | 150 | 0.13, later 0.04 | 1.35 | 0.16 |
| From the last scan to the job's end | | | 13.2 | 5.5 |

These are single runs on a busy machine. Joins also went from four round trips to one in between, which explains 0.9 s of the gain.

Each task is a few round trips in a row, and a worker ran three for each core, because each may take a third of a core's memory.

## Options

| Option | Outcome |
|---|---|
| More tasks for each core | Shrinks every scan's budget, so that more files go to disk. Not built. |
| Admit tasks while the cores are idle and the heap has room | A burst is admitted before it has allocated anything. Not built. |
| The worker asks for more when its last tasks were small | It could get scans instead, and hold them from idle workers. Not built. |
| **The leader marks tasks with small input as light. Four take one place, each with a quarter of the budget.** | Chosen. Memory is bounded as before, down to the least budget of 8 MB. A light task that keeps being lost runs alone, with a whole budget. |

Jobs on local files have no light tasks: nothing there waits, and more threads would only share the caches.

## The listing

One listing task took 0.5 s whatever the load, at the job's start and again before the verdicts. It looked above the top folder for
tables and export reports, with twelve requests for each level, one after another. They now overlap, and take five round trips for any depth.

## What is left

About 3 s of a job are fixed: the client's start and end, two listings, the merge, and the sweep of scratch. So a job of 15 s cannot keep
90% of the cores busy, and one of a minute should. Nothing here was run on a fleet.
