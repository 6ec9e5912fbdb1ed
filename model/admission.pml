/*
 * Raft with disks that forget, behind the rules of shardproof.log.raft.admission. Run it with scripts/model-check.
 *
 * A vote or an acknowledgement is booked at its receiver at once, and acted on at any later time. So it outlives
 * its sender's restart, as one in flight does. A fault wipes a disk, or takes back its last entry or its last vote.
 * At most a minority are stale at once: from such a fault until the node's own log and term reach its floor. If the
 * floor came from the marks, the node also stays stale until it holds an entry of a later term.
 *
 * Checked: one leader a term; reported entries never conflict; a leader holds what earlier terms reported;
 * no majority confirms a read that began after a later term was won.
 * Left out: snapshots (a shorter form of a prefix), pre-votes, the terms in marks that are lost, recoveries and progress.
 *
 * Sizes: N nodes, TERMS and ENTRIES up to 3, RESTARTS. To make five nodes tractable, only the first CANDIDATES
 * stand for election, and they poll from the last node to the first.
 * MARKS adds the high-water marks in the work store, with which a majority can stand in for all nodes. On top of it:
 *   LATE           a write of a mark times out, and lands at any later time
 *   STRAY          the last node has a work store of its own
 *   ALL_BACK       every disk loses its last entry at once. From then on, only the marks must be honoured.
 *   INHERIT        a new leader shows its log without a mark of its own, if an earlier leader has reported all of it
 *   WIPE           the marks are deleted, and each node then marks what it holds. Old writes of every node may land
 *                  afterwards. They name anchors that are gone, but one may be of a version that wrote no anchors.
 *   DEPUTY         the marks are deleted, and a node never writes its own again. A leader writes an anchor, has a majority
 *                  acknowledge an entry after that, and marks this entry for the node. It must cover all that was deleted.
 *
 * Each of these must fail:
 *   NO_FENCE       a node trusts its disk
 *   NO_OWN_VOTE    the floor binds voters, but not the vote that a candidate gives itself
 *   LOG_ONLY       a node is open once its log reaches the floor, whatever its term
 *   SOME_PEERS     without marks, a majority of open peers may stand in for all
 *   ONE_ROUND      a peer's answer counts although it restarted during the poll
 *   TERM_CONFIRMS  a peer with a floor confirms a read by the term on its disk alone
 *   NEVER_BACK     claims that no stale node ever leads and reports again: the fence does not just stay shut
 * And with MARKS:
 *   LATE_MARK      a leader reports an entry that a node lacks before the mark is written
 *   NO_BARRIER     a leader reports it once the mark is written, without asking a majority again
 *   UNMARKED_VOTE  a node votes in any term, whatever the marks say
 *   NO_MARGIN      the floor leaves out the terms in which a node may vote without a new mark
 *   OPEN_EARLY     a node that the marks admitted counts as sound before it has followed a later leader
 *   NEVER_BY_MARKS claims that no stale node that the marks admitted ever leads and reports
 *   OVERWRITE      with LATE: a node's marks share one file, so the last write to land decides
 *   TRUSTS_STORE   with STRAY: a node relies on its mark without having seen that a majority shares its store
 *   UNREAD_ABSENT  with ALL_BACK: marks that cannot be read count as absent
 *   SHOWS_ANY      with INHERIT: it shows whatever a majority holds
 *   NO_ANCHOR      with WIPE: a mark counts without its anchor, or the anchor's write may land again too
 *   STAND_IN       with WIPE: the running nodes' new marks stand in for that of an absent node
 *   OLD_MARK       with WIPE: a node writes again the mark that it had
 *   NO_BACKERS     with DEPUTY: the leader marks an entry that it has committed before it wrote the anchor
 */

#define MAJORITY (N / 2 + 1)
#ifndef CANDIDATES
#define CANDIDATES N
#endif
#ifndef MARGIN
#define MARGIN 1
#endif
#define NOBODY 7
#define me _pid
#define BIT(n) (1 << (n))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A log is its entries' terms in base 4, the first entry lowest. */
#define LENGTH(l) ((l) > 15 -> 3 : ((l) > 3 -> 2 : ((l) > 0 -> 1 : 0)))
#define PREFIX(l, n) ((l) & (BIT(2 * (n)) - 1))
#define LAST_TERM(l) ((l) > 15 -> (l) >> 4 : ((l) > 3 -> (l) >> 2 : (l)))
#define POSITION(l) (LAST_TERM(l) * 4 + LENGTH(l))
#define STARTS_WITH(l, p) (PREFIX(l, LENGTH(p)) == (p))

/* On disk. */
byte term[N], log[N];
bool voted[N];

/* In memory. votes is 0 unless the node is a candidate; holders[n * 4 + i] has those that acknowledged entry i. */
bool leads[N], closed[N];
byte votes[N], holders[N * 4], floorTerm[N], floorLast[N];

/* The peers that have confirmed a deposed leader's read. */
byte confirmers[N];

/* The entry that a leader appended at this node's request, as a position. */
byte barrier[N];

/* One poll at a time. It begins by reading the marks. */
byte poller = NOBODY, polled, unsteady, polledTerm, polledLast;

/* The work store: the highest term and position in any node's mark. */
byte markTerm, markLast;

/* One more than the position in a write that has timed out, or 0. */
byte inFlight;

/* Whether the wipe has come, and a write that needs no anchor; and the nodes that have had no complete mark since. */
bool wiped, landed;
byte unmarked;

/* The leader that has written an anchor for another node, who has followed it since, and the position that was deleted. */
byte deputy = NOBODY, backers, deleted;

/* Whether the poller failed to read the marks. */
bool unread;

/* What a leader has marked, and who has acknowledged a barrier since. */
byte marked[N], witnesses[N];

/* The highest term that every node has been seen in. */
byte commonTerm;

/* The nodes whose floor came from the marks. */
byte byMarks;

/* History, which no node can read. */
byte stale, everStale, restarts, termsLed, committed[TERMS + 1], reported[TERMS + 1];

/* One more than the marked position when every disk went back, or 0. */
byte owed;

#define CHECK(claim) assert(owed || (claim))

#ifdef STRAY
#define SHARES(n) ((n) != N - 1)
#else
#define SHARES(n) true
#endif

#ifdef TRUSTS_STORE
#define RELIES(n) true
#else
#define RELIES(n) SHARES(n)
#endif

hidden byte k, entries;

#ifdef LOG_ONLY
#define IS_OPEN(n) (!closed[n] && POSITION(log[n]) >= floorLast[n])
#else
#define IS_OPEN(n) (!closed[n] && POSITION(log[n]) >= floorLast[n] && term[n] >= floorTerm[n])
#endif

#ifdef OPEN_EARLY
#define IS_SOUND(n) IS_OPEN(n)
#else
#define IS_SOUND(n) (IS_OPEN(n) && (!(byMarks & BIT(n)) || LAST_TERM(log[n]) > floorTerm[n]))
#endif

#if defined(MARKS) && !defined(UNMARKED_VOTE)
#define IS_COVERED(t) ((t) <= MAX((RELIES(me) -> markTerm : 0), commonTerm) + MARGIN)
#else
#define IS_COVERED(t) true
#endif

#define MAY_VOTE(n, c) (!closed[n] && term[c] > floorTerm[n] && POSITION(log[c]) >= floorLast[n])
#ifdef NO_OWN_VOTE
#define MAY_STAND(c) true
#else
#define MAY_STAND(c) MAY_VOTE(c, c)
#endif

inline stepDown(n) {
  leads[n] = false;
  votes[n] = 0;
  confirmers[n] = 0;
  marked[n] = 0;
  witnesses[n] = 0;
  backers = (deputy == n -> 0 : backers);
  deputy = (deputy == n -> NOBODY : deputy);
  for (k : 1 .. 3) { holders[n * 4 + k] = 0 } skip
}

inline checkCaughtUp(n) {
  if
  :: IS_SOUND(n) -> stale = stale & ~BIT(n)
  :: else
  fi
}

inline endPoll() {
  poller = NOBODY; polled = 0; unsteady = 0; polledTerm = 0; polledLast = 0; unread = false
}

inline admit(n, newTerm, newLast, fromMarks) {
  byMarks = (fromMarks -> byMarks | BIT(n) : byMarks & ~BIT(n));
  floorTerm[n] = newTerm;
  floorLast[n] = newLast;
  closed[n] = false;
  checkCaughtUp(n)
}

inline restart(n) {
  restarts++;
  stepDown(n);
  barrier[n] = 0;
  floorTerm[n] = 0;
  floorLast[n] = 0;
  byMarks = byMarks & ~BIT(n);
#ifndef NO_FENCE
  closed[n] = true;
#endif
  /* The poll is the second round. The first shows which peers restarted before their turn. */
  if
  :: poller == n -> endPoll()
#if defined(MARKS) && !defined(ONE_ROUND)
  :: poller != n && poller != NOBODY && !(polled & BIT(n)) -> unsteady = unsteady | BIT(n)
#elif !defined(ONE_ROUND)
  :: poller != n && poller != NOBODY && !(polled & BIT(n)) -> endPoll()
#endif
  :: else
  fi
}

inline forget(n) {
  stale = stale | BIT(n);
#if defined(NEVER_BACK) || defined(NEVER_BY_MARKS)
  everStale = everStale | BIT(n);
#endif
  restart(n)
}

/* Nodes are alike, so the k-th restart need only strike the first k of them. */
#define MAY_RESTART(n) (restarts < RESTARTS && (n) <= restarts)
#define MAY_FORGET(n) (MAY_RESTART(n) && COUNT(stale | BIT(n)) < MAJORITY)

/* A node asks for a floor for as long as it is not open. */
#define SEEKS(n) (!IS_SOUND(n))

#define PEER(p) ((p) < N && (p) != me)

#define VOTE_FOR(p) d_step { \
  PEER(p) && votes[p] && (term[p] > term[me] || term[p] == term[me] && !voted[me]) \
    && POSITION(log[p]) >= POSITION(log[me]) && MAY_VOTE(me, p) && MAY_STAND(p) && IS_COVERED(term[p]) -> \
  stepDown(me); term[me] = term[p]; voted[me] = true; votes[p] = votes[p] | BIT(me); checkCaughtUp(me) }

#define FOLLOW(p) d_step { \
  PEER(p) && leads[p] && term[p] >= term[me] && !closed[me] && term[p] >= floorTerm[me] -> \
  stepDown(me); voted[me] = (voted[me] && term[p] == term[me]); term[me] = term[p]; log[me] = log[p]; \
  for (k : 1 .. LENGTH(log[p])) { holders[p * 4 + k] = holders[p * 4 + k] | BIT(me) }; \
  witnesses[p] = (marked[p] -> witnesses[p] | BIT(me) : 0); \
  backers = (deputy == p -> backers | BIT(me) : backers); \
  checkCaughtUp(me) }

#define ASK_BARRIER(p) d_step { \
  PEER(p) && SEEKS(me) && leads[p] && LENGTH(log[p]) < ENTRIES -> \
  log[p] = log[p] | term[p] << 2 * LENGTH(log[p]); barrier[me] = POSITION(log[p]) }

#ifdef SOME_PEERS
#define ANSWERS(p) !SEEKS(p)
#define POLL_DONE (COUNT(polled) > MAJORITY)
#else
#ifdef MARKS
#define ANSWERS(p) (N < 5 || !(polled & ~BIT(me) & (BIT(p) - 1)))
#else
#define ANSWERS(p) (N < 5 || polled >> ((p) + 1) == (BIT(N) - 1) >> ((p) + 1))
#endif
#define POLL_DONE (COUNT(polled) == N)
#endif

#define POLL(p) d_step { \
  PEER(p) && poller == me && !((polled | unsteady) & BIT(p)) && ANSWERS(p) -> \
  polled = polled | BIT(p); polledTerm = MAX(polledTerm, term[p]); polledLast = MAX(polledLast, POSITION(log[p])) }

#ifdef TERM_CONFIRMS
#define WOULD_FOLLOW(p) (!closed[p] && term[p] == term[me])
#else
#define WOULD_FOLLOW(p) (!closed[p] && term[p] == term[me] && term[me] >= floorTerm[p])
#endif

/* A read changes nothing, so only those are modelled that must not be answered. */
#define CONFIRM(p) d_step { \
  PEER(p) && leads[me] && termsLed >> (term[me] + 1) && WOULD_FOLLOW(p) -> \
  confirmers[me] = confirmers[me] | BIT(p); CHECK(COUNT(confirmers[me] | BIT(me)) < MAJORITY) }

#define IS_HELD(i, nodes) (leads[me] && LENGTH(log[me]) >= i && LAST_TERM(PREFIX(log[me], i)) == term[me] \
  && COUNT(holders[me * 4 + i] | BIT(me)) >= (nodes))

#if !defined(MARKS) || defined(LATE_MARK)
#define MAY_REPORT(i) true
#elif defined(NO_BARRIER)
#define MAY_REPORT(i) (IS_HELD(i, N) || marked[me] >= i)
#else
#define MAY_REPORT(i) (IS_HELD(i, N) || marked[me] >= i && COUNT(witnesses[me] | BIT(me)) >= MAJORITY)
#endif

/* A committed entry can serve as a barrier at once. It is reported only when no restart can lose it. */
#define COMMIT(i) d_step { IS_HELD(i, MAJORITY) -> commit(i) }

inline commit(i) {
  entries = PREFIX(log[me], i);
  committed[term[me]] = MAX(committed[term[me]], entries);
  if
  :: MAY_REPORT(i) ->
     for (k : 1 .. TERMS) { CHECK(STARTS_WITH(entries, reported[k]) || STARTS_WITH(reported[k], entries)) }
     for (k : 0 .. N - 1) { CHECK(!leads[k] || term[k] <= term[me] || STARTS_WITH(log[k], entries)) }
#ifdef NEVER_BY_MARKS
     assert(!(everStale & byMarks & BIT(me)));
#else
     assert(!(everStale & BIT(me)));
#endif
     reported[term[me]] = MAX(reported[term[me]], entries)
  :: else
  fi
}

#define MARK(i) d_step { \
  IS_HELD(i, MAJORITY) && marked[me] < i && RELIES(me) -> \
  marked[me] = i; witnesses[me] = 0; markLast = MAX(markLast, (SHARES(me) -> term[me] * 4 + i : 0)) }

#ifdef SHOWS_ANY
#define IS_KNOWN(l) true
#else
#define IS_KNOWN(l) ((l) == reported[1] || (l) == reported[TERMS - 1])
#endif

/* A majority has taken the new leader's log, to which it has added nothing. */
#define SHOW d_step { \
  leads[me] && log[me] && LAST_TERM(log[me]) < term[me] && IS_KNOWN(log[me]) \
    && COUNT(holders[me * 4 + LENGTH(log[me])] | BIT(me)) >= MAJORITY -> \
  for (k : 0 .. N - 1) { CHECK(!leads[k] || term[k] <= term[me] || STARTS_WITH(log[k], log[me])) }; \
  reported[term[me]] = MAX(reported[term[me]], log[me]) }

/* Its writer may repeat it, write later marks, or die. */
#define TIME_OUT(i) d_step { IS_HELD(i, MAJORITY) && !inFlight -> inFlight = term[me] * 4 + i + 1 }

#ifdef OVERWRITE
#define LANDED (inFlight - 1)
#else
#define LANDED MAX(markLast, inFlight - 1)
#endif

#ifdef OLD_MARK
#define REWRITTEN 0
#else
#define REWRITTEN POSITION(log[me])
#endif

/* An old mark, whether it lands late or its node has not yet noticed the wipe, adds nothing to markLast at worst. */
#ifdef NO_ANCHOR
#define OLD_WRITE_COUNTS true
#else
#define OLD_WRITE_COUNTS (!landed)
#endif

#ifdef STAND_IN
#define ALL_MARKED (!(unmarked & polled))
#else
#define ALL_MARKED (!unmarked)
#endif

#ifdef NO_BACKERS
#define IS_BACKED true
#else
#define IS_BACKED (COUNT(backers | BIT(me)) >= MAJORITY)
#endif

#define EACH(ACTION) :: ACTION(0) :: ACTION(1) :: ACTION(2) :: ACTION(3) :: ACTION(4)

active [N] proctype node() {
end:
  do
  :: d_step { me < CANDIDATES && !leads[me] && term[me] < TERMS ->
       term[me]++; voted[me] = true; votes[me] = BIT(me); checkCaughtUp(me) }
  EACH(VOTE_FOR)
  :: d_step { COUNT(votes[me]) >= MAJORITY ->
       CHECK(!(termsLed & BIT(term[me])));
       for (k : 1 .. term[me] - 1) { CHECK(STARTS_WITH(log[me], reported[k])) }
       assert(POSITION(log[me]) + 1 >= owed);
       termsLed = termsLed | BIT(term[me]); votes[me] = 0; leads[me] = true }
  :: d_step { leads[me] && LENGTH(log[me]) < ENTRIES -> log[me] = log[me] | term[me] << 2 * LENGTH(log[me]) }
  EACH(FOLLOW)
  :: COMMIT(1)
  :: COMMIT(2)
  :: COMMIT(3)
  EACH(CONFIRM)

  :: d_step { MAY_RESTART(me) -> restart(me) }
  :: d_step { MAY_FORGET(me) -> term[me] = 0; voted[me] = false; log[me] = 0; forget(me) }
  :: d_step { MAY_FORGET(me) && log[me] -> log[me] = PREFIX(log[me], LENGTH(log[me]) - 1); forget(me) }
  :: d_step { MAY_FORGET(me) && term[me] > LAST_TERM(log[me]) -> term[me]--; voted[me] = false; forget(me) }

  EACH(ASK_BARRIER)
  :: d_step { barrier[me] && LENGTH(committed[barrier[me] / 4]) >= barrier[me] % 4 ->
       admit(me, barrier[me] / 4, barrier[me], false); barrier[me] = 0 }

  :: d_step { SEEKS(me) && poller == NOBODY -> poller = me; polled = BIT(me);
       polledTerm = (SHARES(me) -> markTerm : 0); polledLast = (SHARES(me) -> markLast : 0) }
  EACH(POLL)
  :: d_step { poller == me && POLL_DONE ->
       polledTerm = MAX(polledTerm, term[me]); polledLast = MAX(polledLast, POSITION(log[me]));
       admit(me, polledTerm, polledLast, false); endPoll() }

#ifdef MARKS
  :: MARK(1)
  :: MARK(2)
  :: MARK(3)
  :: d_step { SHARES(me) && term[me] > markTerm && term[me] + MARGIN <= TERMS -> markTerm = term[me] }
  :: d_step { commonTerm + MARGIN < TERMS && term[0] > commonTerm && term[1] > commonTerm && term[2] > commonTerm &&
       (N < 5 || term[N - 2] > commonTerm && term[N - 1] > commonTerm) -> commonTerm++ }
  :: d_step { poller == me && COUNT(polled) >= MAJORITY && !POLL_DONE && SHARES(me) && !unread && ALL_MARKED ->
       polledTerm = MAX(polledTerm, term[me]); polledLast = MAX(polledLast, POSITION(log[me]));
#ifndef NO_MARGIN
       polledTerm = polledTerm + MARGIN;
#endif
       admit(me, polledTerm, polledLast, true); endPoll() }
#endif

#ifdef INHERIT
  :: SHOW
#endif

#ifdef WIPE
  /* The marks count again once every node has one. A write from before the wipe may be among them. */
  :: d_step { me == 0 && !wiped -> wiped = true; markLast = 0; unmarked = BIT(N) - 1; endPoll() }
  :: d_step { unmarked & BIT(me) && poller == NOBODY && IS_SOUND(me) ->
       unmarked = unmarked & ~BIT(me); markLast = MAX(markLast, REWRITTEN) }
  :: d_step { unmarked & BIT(me) && poller == NOBODY && OLD_WRITE_COUNTS -> unmarked = unmarked & ~BIT(me); landed = true }
#endif

#ifdef DEPUTY
  /* The node may even go on leading, which a revoked one cannot. */
  :: d_step { me == 0 && !wiped -> wiped = true; deleted = markLast; markLast = 0; unmarked = BIT(N - 1); endPoll() }
  :: d_step { unmarked && leads[me] && deputy == NOBODY -> deputy = me }
  :: d_step { deputy == me && IS_BACKED && IS_HELD(LENGTH(log[me]), MAJORITY) && poller == NOBODY ->
       markLast = MAX(markLast, POSITION(log[me])); assert(markLast >= deleted);
       unmarked = 0; deputy = NOBODY; backers = 0; deleted = 0 }
#endif

#ifdef LATE
  :: TIME_OUT(1)
  :: TIME_OUT(2)
  :: d_step { me == 0 && !inFlight -> inFlight = markLast + 1 }
  :: d_step { me == 0 && inFlight -> markLast = LANDED; inFlight = 0 }
#endif

#ifdef ALL_BACK
  :: d_step { me == 0 && !owed && markLast ->
       owed = markLast + 1;
       for (entries : 0 .. N - 1) {
         log[entries] = (log[entries] -> PREFIX(log[entries], LENGTH(log[entries]) - 1) : 0); restart(entries)
       }
       endPoll() }
#endif
#ifdef UNREAD_ABSENT
  :: d_step { SEEKS(me) && poller == NOBODY -> poller = me; polled = BIT(me); unread = true }
#endif
  od
}
