# Another job's gates starved `erase` and `verify`

**Found by** a tester, and for `verify` by a fault run (a model).

**How it showed.** `erase` had not ended after 170 s, while an unrelated job released 90 shards one by one. In a fault run, a `verify` of a shard with extra keys ended undecided after 330 s.

**Cause.** One counter fences all jobs, since any job's obligation can make an erasure's remainders or a list's advice wrong. A gate that loses to it tests only what is new, and so mostly wins the next race against a command that must list its archive again.

**Fix.** The fence stays. `Precedence` gives a command that has lost once a ticket, and each new check, erasure and releasing run waits for the tickets that were out when it came. Losses under a ticket do not count towards the command's eight attempts. These options lost:

- A fence for each job is unsound: the gate found no evidence that tells an unrelated table from a rewrite, and neither could this.
- A leader-wide lock around the recording of obligations, held by the loser, deadlocks: an erasure waits for its job's run, whose release waits for the lock. It would also put minutes between a gate's listing and its answer.
- A reader-writer lock makes the loser wait for the gates under way, and all later gates behind it. A database's gate can take hours.

**Cost.** Nothing unless a command is overtaken. Then all jobs' new gates wait for one more attempt of it, and five minutes at most. A command whose repeated step takes longer than that can still give up, with its old message.

**Test.** `SharedFenceTest` has both cases, and shows that the gate which waited passes. Its hook called the gate from inside the command's read and waited without a limit, which no fix that makes gates wait could pass; it now waits a second. `PrecedenceTest` has the limits.
