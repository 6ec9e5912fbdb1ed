/*
 * A recovery beside old control nodes that run on, behind the rules of EpochLease. Run it with scripts/model-check.
 *
 * The old leader may pause between any two steps, and its reading of the work store may take any time. Its clock runs at
 * the true rate, except with STOPPED_CLOCK. With ALL_OLD, the recovery uses none of the old nodes, so all go on answering.
 *
 * Checked: no request that arrives after the new epoch has opened permits a deletion at the old leader. Nor is it
 * answered at all, unless ONLY_DELETIONS is given.
 *
 * Each of these must fail:
 *   NO_WAIT      the new epoch opens as soon as its mark is written
 *   FROM_END     a lease runs from the end of a reading
 *   LEASED_GATE  with ALL_OLD or STOPPED_CLOCK: a lease suffices for a deletion
 */

#define TERM 2
#define END 7

byte now = 1, clock = 1;

/* The recovery: a node has left the old epoch, the time at which the new mark was written, and whether the epoch serves. */
bool left, opened;
byte markedAt;

/* By the old leader's clock, when the last good reading began, and the last poll that all nodes answered. 0 is never. */
byte readAt, polledAt;

active proctype time() {
end:
  do
  :: d_step { now < END -> now++; clock++ }
#ifdef STOPPED_CLOCK
  :: d_step { now < END -> now++ }
#endif
  od
}

active proctype recovery() {
#ifndef ALL_OLD
  left = true;
#endif
  markedAt = now;
#ifndef NO_WAIT
end:
  now > markedAt + TERM;
#endif
  opened = true
}

active proctype renewal() {
  byte began;
  bool good;
  do
  :: began = clock; good = !markedAt;
#ifdef FROM_END
     began = clock;
#endif
     readAt = (good -> began : readAt)
  :: began = clock; good = !left; polledAt = (good -> began : polledAt)
  od
}

#define COVERS(at) ((at) && (at) + TERM > arrived)
#define LEASED (COVERS(readAt) || COVERS(polledAt))

active proctype request() {
  byte arrived;
  bool late;
  d_step { arrived = clock; late = opened }
end:
  if
#ifdef LEASED_GATE
  :: LEASED -> assert(!late)
#else
  :: readAt > arrived -> assert(!late)
#endif
#ifndef ONLY_DELETIONS
  :: LEASED -> assert(!late)
#endif
  fi
}
