/*
 * A change of the members, among disks that forget. It adds to admission.pml, whose names it keeps, and leaves out what that
 * model settles: second rounds, the margin of terms, and faults of the marks. Run it with scripts/model-check.
 *
 * The members go through stages: 0 is {0,1,2}, 2 is {0,1,2,3}, 4 is {1,2,3}, and the odd stages need majorities of both
 * neighbours. A run goes from stage FIRST to stage LAST. Each log entry has a stage, and Raft counts by the last entry's.
 * A node that starts cannot trust its log, so admission counts by the newest *roster* that it has heard of. The leader
 * publishes the odd roster, to a majority and the work store, before it logs that stage. It publishes an even one once an
 * entry of that stage is reported. The roster UNDONE has the members of stage FIRST, and follows a change that was given up.
 * As in Ratis, a new leader that finds an odd stage logs the next one at once. Once a change has been handed to Ratis, the
 * node that joins or leaves may *widen*, and so may any that it is ahead of. Such a node counts by stage 2, the larger side of
 * either change, until its log grows, and logs that stage if it wins.
 *
 * Checked: one leader a term; reported entries never conflict; a leader holds what earlier terms reported.
 * At most one disk is stale at once. With GHOSTS, a node that has been removed may also return with an empty disk.
 * Without MARKS the work store may have been wiped, so it shows no roster either.
 *
 * To keep runs small, only the set CANDIDATES stands in the second term, and only the set STRUCK forgets.
 *
 * Each of these must fail:
 *   NO_NOTICE      the leader changes the members, and publishes a roster only afterwards
 *   OWN_ROSTER     a node that starts counts by the roster on its own disk
 *   FEW_KNOW       the leader goes on before a majority has the roster
 *   GONE_STANDS    the leaver widens although its log has the members without it
 *   NEVER_ENDS     claims that no change is ever completed after a fault, with the newcomer as the leader
 *   NEVER_UNDONE   claims that the leaver never undoes its removal as the leader
 */

#define N 4
#define TERMS 2
#define UNDONE 5
#ifndef STRUCK
#define STRUCK 15
#endif
#ifndef CANDIDATES
#define CANDIDATES 15
#endif
#define me _pid
#define BIT(n) (1 << (n))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#if FIRST == 0
#define FIRST_MEMBERS 7
#else
#define FIRST_MEMBERS 15
#endif

/* By stage, as sets of nodes; and the size of each such set. */
hidden byte before[6] = { 7, 7, 15, 15, 14, FIRST_MEMBERS };
hidden byte after[6] = { 7, 15, 15, 14, 14, FIRST_MEMBERS };
hidden byte size[16] = { 0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4 };

#define NAMES(s) (before[s] | after[s])
#define MOST(nodes, members) (2 * size[(nodes) & members] > size[members])
#define IS_MAJORITY(nodes, s) (MOST(nodes, before[s]) && MOST(nodes, after[s]))

/* A log has a hexadecimal digit for each entry, the first lowest: twice the stage, plus the term. */
#define LENGTH(l) ((l) > 4095 -> 4 : ((l) > 255 -> 3 : ((l) > 15 -> 2 : ((l) > 0 -> 1 : 0))))
#define PREFIX(l, n) ((l) & (BIT(4 * (n)) - 1))
#define TOP(l) ((l) > 4095 -> (l) >> 12 : ((l) > 255 -> (l) >> 8 : ((l) > 15 -> (l) >> 4 : (l))))
#define LAST_TERM(l) ((l) -> 2 - (TOP(l) & 1) : 0)
#define STAGE(l) ((l) -> (TOP(l) - 1) / 2 : FIRST)
#define POSITION(l) (LAST_TERM(l) * 8 + LENGTH(l))
#define STARTS_WITH(l, p) (PREFIX(l, LENGTH(p)) == (p))

/* On disk. Node 1 has won the first term. */
byte term[N] = 1, roster[N] = FIRST;
int log[N];
bool voted[N] = true;

/* In memory. holders[t * 5 + i] has those that acknowledged entry i to the leader of term t. */
bool leads[N] = { 0, 1, 0, 0 };
bool closed[N];
byte votes[N], holders[15], floorTerm[N], floorLast[N], barrier[N];

/* The odd roster that node 1 has published in the first term, and who has acknowledged it. */
byte notice, told;

/* The odd stage that it has last handed to Ratis, and the nodes that have widened. */
byte handed, widened;

#define COUNTED(n) (widened & BIT(n) -> 2 : STAGE(log[n]))
#define NEXT_STAGE(n) (LAST_TERM(log[n]) < term[n] -> COUNTED(n) + (COUNTED(n) & 1) : STAGE(log[n]))

/* The work store. */
byte markTerm = 1, markLast, storedRoster = FIRST;
byte marked[N], witnesses[N], byMarks;

/* History, which no node can read. */
byte stale, restarts, termsLed = 2;
int committed[TERMS + 1], reported[TERMS + 1];

hidden byte k, heard, absent, polledTerm, polledLast;
hidden int entries;

#define IS_SOUND(n) (!closed[n] && POSITION(log[n]) >= floorLast[n] && term[n] >= floorTerm[n] \
  && (!(byMarks & BIT(n)) || LAST_TERM(log[n]) > floorTerm[n]))
#define MAY_VOTE(n, c) (!closed[n] && term[c] > floorTerm[n] && POSITION(log[c]) >= floorLast[n])
#define PEER(p) ((p) != me)

#ifdef MARKS
#define IS_COVERED(t) ((t) <= markTerm)
#else
#define IS_COVERED(t) true
#endif

inline stepDown(n) {
  for (k : 1 .. 4) { holders[term[n] * 5 + k] = (leads[n] -> 0 : holders[term[n] * 5 + k]) }
  told = (n == 1 -> 0 : told);
  leads[n] = false; votes[n] = 0; marked[n] = 0; witnesses[n] = 0
}

inline checkCaughtUp(n) {
  stale = (IS_SOUND(n) -> stale & ~BIT(n) : stale)
}

inline admit(newTerm, newLast, fromMarks) {
  byMarks = (fromMarks -> byMarks | BIT(me) : byMarks & ~BIT(me));
  floorTerm[me] = newTerm; floorLast[me] = newLast; closed[me] = false;
  checkCaughtUp(me)
}

inline restart() {
  stepDown(me); widened = widened & ~BIT(me);
  barrier[me] = 0; floorTerm[me] = 0; floorLast[me] = 0; byMarks = byMarks & ~BIT(me); closed[me] = true
}

inline wipe() {
  restart();
  term[me] = 0; voted[me] = false; log[me] = 0; roster[me] = FIRST
}

#define APPEND(n, stage) log[n] = log[n] | (2 * (stage) + term[n]) << 4 * LENGTH(log[n]); widened = widened & ~BIT(n)

#ifdef MARKS
#define PUBLISH(stage) storedRoster = MAX(storedRoster, stage); roster[me] = stage
#else
#define PUBLISH(stage) roster[me] = stage
#endif

#define VOTE_FOR(p) d_step { \
  PEER(p) && votes[p] && (term[p] > term[me] || term[p] == term[me] && !voted[me]) && NAMES(COUNTED(p)) & BIT(me) \
    && POSITION(log[p]) >= POSITION(log[me]) && MAY_VOTE(me, p) && MAY_VOTE(p, p) && IS_COVERED(term[p]) -> \
  stepDown(me); term[me] = term[p]; voted[me] = true; votes[p] = votes[p] | BIT(me); checkCaughtUp(me) }

/* A newcomer may follow before it is a member. */
#define FOLLOW(p) d_step { \
  PEER(p) && leads[p] && term[p] >= term[me] && !closed[me] && term[p] >= floorTerm[me] -> \
  stepDown(me); voted[me] = (voted[me] && term[p] == term[me]); term[me] = term[p]; log[me] = log[p]; \
  widened = widened & ~BIT(me); \
  for (k : 1 .. LENGTH(log[p])) { holders[term[p] * 5 + k] = holders[term[p] * 5 + k] | BIT(me) }; \
  witnesses[p] = (marked[p] -> witnesses[p] | BIT(me) : 0); \
  checkCaughtUp(me) }

#define HAS_ROOM(n) (leads[n] && LENGTH(log[n]) < ENTRIES)

#define ASK_BARRIER(p) d_step { \
  PEER(p) && !IS_SOUND(me) && HAS_ROOM(p) -> APPEND(p, NEXT_STAGE(p)); barrier[me] = POSITION(log[p]) }

#ifdef OWN_ROSTER
#define HEARD(other) roster[me]
#else
#define HEARD(other) MAX(roster[me], other)
#endif

#ifdef MARKS
#define SUFFICES(nodes) IS_MAJORITY(nodes, heard)
#else
#define SUFFICES(nodes) !(NAMES(heard) & ~(nodes))
#endif

/* Two rounds show the nodes as they were at one moment. */
inline poll(nodes) {
  heard = HEARD(storedRoster); polledTerm = markTerm; polledLast = markLast;
  for (k : 0 .. N - 1) {
    if
    :: nodes & BIT(k) ->
       heard = MAX(heard, HEARD(roster[k]));
       polledTerm = MAX(polledTerm, term[k]); polledLast = MAX(polledLast, POSITION(log[k]))
    :: else
    fi
  }
  if
  :: NAMES(heard) & BIT(me) && !(nodes & ~NAMES(heard)) && SUFFICES(nodes) ->
     roster[me] = heard; absent = NAMES(heard) & ~nodes; admit(polledTerm, polledLast, absent)
  :: else
  fi
}

#define POLL(nodes) d_step { !IS_SOUND(me) && nodes & BIT(me) -> poll(nodes) }

#define HOLDERS(i) (holders[term[me] * 5 + (i)] | BIT(me))
#define IS_HELD(i) (leads[me] && LENGTH(log[me]) >= i && LAST_TERM(PREFIX(log[me], i)) == term[me] \
  && IS_MAJORITY(HOLDERS(i), STAGE(log[me])))

#ifdef MARKS
#define MAY_REPORT(i) (!(NAMES(STAGE(log[me])) & ~HOLDERS(i)) \
  || marked[me] >= i && IS_MAJORITY(witnesses[me] | BIT(me), STAGE(log[me])))
#else
#define MAY_REPORT(i) true
#endif

#define COMMIT(i) d_step { IS_HELD(i) -> commit(i) }

inline commit(i) {
  entries = PREFIX(log[me], i);
  committed[term[me]] = MAX(committed[term[me]], entries);
  if
  :: MAY_REPORT(i) ->
     for (k : 1 .. TERMS) { assert(STARTS_WITH(entries, reported[k]) || STARTS_WITH(reported[k], entries)) }
     for (k : 0 .. N - 1) { assert(!leads[k] || term[k] <= term[me] || STARTS_WITH(log[k], entries)) }
#ifdef NEVER_ENDS
     assert(!(me == 3 && restarts && STAGE(entries) == LAST));
#endif
#ifdef NEVER_UNDONE
     assert(!(me == 0 && STAGE(entries) == 2 && STAGE(PREFIX(entries, i - 1)) == 3));
#endif
     reported[term[me]] = MAX(reported[term[me]], entries)
  :: else
  fi
}

#define MARK(i) d_step { IS_HELD(i) && marked[me] < i -> \
  marked[me] = i; witnesses[me] = 0; markLast = MAX(markLast, term[me] * 8 + i) }

#if defined(NO_NOTICE)
#define MAY_BEGIN (roster[me] == STAGE(log[me]))
#elif defined(FEW_KNOW)
#define MAY_BEGIN (notice == STAGE(log[me]) + 1)
#else
#define MAY_BEGIN (notice == STAGE(log[me]) + 1 && IS_MAJORITY(told, notice))
#endif

#define SUBJECT (handed == 1 -> 3 : 0)
#define SUBJECT_IS_AHEAD (after[COUNTED(SUBJECT)] & BIT(SUBJECT) && POSITION(log[SUBJECT]) > POSITION(log[me]))
#ifdef GONE_STANDS
#define MAY_WIDEN (me == SUBJECT || SUBJECT_IS_AHEAD)
#else
#define MAY_WIDEN (me == SUBJECT -> STAGE(log[me]) != 4 : SUBJECT_IS_AHEAD)
#endif

#define ENDED STAGE(log[me])
#define HAS_ENDED (reported[term[me]] && STAGE(reported[term[me]]) == ENDED && !(ENDED & 1))

#define MAY_FORGET (restarts < RESTARTS && STRUCK & BIT(me) && !(stale & ~BIT(me)))

#define EACH(ACTION) :: ACTION(0) :: ACTION(1) :: ACTION(2) :: ACTION(3)

active [N] proctype node() {
end:
  do
  :: d_step { CANDIDATES & after[COUNTED(me)] & BIT(me) && !leads[me] && term[me] == 1 && !closed[me] ->
       term[me]++; voted[me] = true; votes[me] = BIT(me); checkCaughtUp(me) }
  EACH(VOTE_FOR)
  :: d_step { IS_MAJORITY(votes[me], COUNTED(me)) ->
       assert(!(termsLed & BIT(term[me])) && STARTS_WITH(log[me], reported[1]));
       termsLed = termsLed | BIT(term[me]); votes[me] = 0; leads[me] = true }
  :: d_step { HAS_ROOM(me) && LAST_TERM(log[me]) < term[me] -> APPEND(me, NEXT_STAGE(me)) }
  EACH(FOLLOW)
  :: COMMIT(1)
  :: COMMIT(2)
  :: COMMIT(3)
  :: COMMIT(4)

  /* The change. A later leader takes it to its end, or undoes it. */
#ifndef NO_NOTICE
  :: d_step { leads[me] && term[me] == 1 && roster[me] == STAGE(log[me]) && !(roster[me] & 1) && roster[me] < LAST ->
       notice = roster[me] + 1; told = BIT(me); PUBLISH(notice) }
  :: d_step { told && !(told & BIT(me)) && !IS_MAJORITY(told, notice) ->
       told = told | BIT(me); roster[me] = MAX(roster[me], notice) }
#endif
  :: d_step { HAS_ROOM(me) && term[me] == 1 && STAGE(log[me]) < LAST && MAY_BEGIN ->
       told = 0; handed = STAGE(log[me]) + 1; APPEND(me, handed) }
  :: d_step { CANDIDATES & BIT(me) && !leads[me] && term[me] == 1 && handed && roster[me] == handed &&
       STAGE(log[me]) >= handed - 1 && after[COUNTED(me)] != 15 && MAY_WIDEN -> widened = widened | BIT(me) }
  :: d_step { HAS_ROOM(me) && STAGE(log[me]) & 1 && STAGE(committed[term[me]]) == STAGE(log[me]) ->
       APPEND(me, STAGE(log[me]) + 1) }
  :: d_step { leads[me] && HAS_ENDED && ENDED > roster[me] -> PUBLISH(ENDED) }
  :: d_step { leads[me] && HAS_ENDED && ENDED == FIRST && roster[me] == FIRST + 1 -> PUBLISH(UNDONE) }

  :: d_step { MAY_FORGET -> restarts++; stale = BIT(me); wipe() }
  :: d_step { MAY_FORGET && log[me] -> restarts++; stale = BIT(me); restart();
       log[me] = PREFIX(log[me], LENGTH(log[me]) - 1) }
  :: d_step { MAY_FORGET && term[me] == 2 && LAST_TERM(log[me]) < 2 ->
       restarts++; stale = BIT(me); restart(); term[me] = 1 }
#ifdef GHOSTS
  :: d_step { me == 0 && storedRoster == 4 && term[me] -> wipe() }
#endif

  EACH(ASK_BARRIER)
  :: d_step { barrier[me] && LENGTH(committed[barrier[me] / 8]) >= barrier[me] % 8 ->
       admit(barrier[me] / 8, barrier[me], false); barrier[me] = 0 }

  :: POLL(7)
  :: POLL(14)
  :: POLL(15)
#ifdef MARKS
  :: POLL(3)
  :: POLL(5)
  :: POLL(6)
  :: POLL(10)
  :: POLL(11)
  :: POLL(12)
  :: POLL(13)
  :: MARK(1)
  :: MARK(2)
  :: MARK(3)
  :: MARK(4)
  :: d_step { term[me] > markTerm -> markTerm = term[me] }
#endif
  od
}
