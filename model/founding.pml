/*
 * A recovery, from the operator's --recover until the new epoch has a leader. These are the rules of Admission.byOperator,
 * superseding, byBarrier and byPeers, and of Roster.recovered. Run it with scripts/model-check.
 *
 * Nodes 0 to 2 are members, and node 3 was being added. Each log is a length, and begins with any. A node with the longest
 * log founds the epoch, and the others join it with empty logs. Any node may stop and return, with or without its disk.
 * The marks are left out: those of the old epoch say nothing about the new one, so a majority is always enough for a poll.
 *
 * Checked: a leader of the epoch holds the founder's log, and the founder can be that leader.
 *
 * Each of these must fail:
 *   NO_BASE        a poll may give a floor below the log that the epoch began from
 *   DROPS_FOUNDER  the recovery undoes the addition even if the newcomer is its founder
 *   NEVER_OPENS    claims that the newcomer's recovery never gets a leader
 * With the first two together and no restart, the epoch opens empty although the founder keeps running.
 */

#define N 4
#define NOBODY N
#define BIT(n) (1 << (n))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define me _pid

hidden byte size[16] = { 0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4 };
hidden byte k, polled;

/* On disk. `entered` has the nodes that are in the new epoch, and `joined` those that have caught up in it. */
byte log[N], entered, joined;

/* In memory. */
byte up = 15, admitted, floor[N];
bool founding, ready;

/* The epoch, which every node in it knows. */
byte founder = NOBODY, base, members;

/* History, which no node can read. */
byte restarts;

#define MOST(nodes) (2 * size[(nodes) & members] > size[members])
#define SERVING (up & entered & members)
#define IS(set, n) ((set) & BIT(n))
#define HAS_NEWEST(n) (log[n] >= log[0] && log[n] >= log[1] && log[n] >= log[2] && log[n] >= log[3])
#define VOTE(v, c) (IS(admitted, v) && log[c] >= log[v] && log[c] >= floor[v] -> BIT(v) : 0)

#ifdef DROPS_FOUNDER
#define MEMBERS_WITH(n) 7
#else
#define MEMBERS_WITH(n) (7 | BIT(n))
#endif

#ifdef NO_BASE
#define REACHES_BASE(length) true
#else
#define REACHES_BASE(length) ((length) >= base)
#endif

inline admit(length) {
  admitted = admitted | BIT(me); floor[me] = length;
  joined = (log[me] >= length -> joined | BIT(me) : joined)
}

inline stop() {
  restarts++; up = up & ~BIT(me); admitted = admitted & ~BIT(me); floor[me] = 0; founding = (founding && me != founder)
}

active [N] proctype node() {
  ready;
end:
  do
  :: d_step { founder == NOBODY && IS(up, me) && log[me] && HAS_NEWEST(me) ->
       founder = me; base = log[me]; members = MEMBERS_WITH(me); entered = BIT(me); founding = true; admit(base);
#ifndef NO_BASE
       assert(IS(members, me))
#endif
     }
  :: d_step { IS(up & ~entered, me) && (log[me] -> admitted : up & entered) -> entered = entered | BIT(me); log[me] = 0 }
  :: d_step { IS(SERVING, me) && founding && IS(members, founder) -> admit(base) }
  :: d_step { IS(SERVING, me) && MOST(SERVING) ->
       polled = 0;
       for (k : 0 .. N - 1) { polled = (IS(SERVING, k) -> MAX(polled, log[k]) : polled) }
       if
       :: REACHES_BASE(polled) && !(polled && MOST(SERVING & ~joined)) -> admit(polled)
       :: else
       fi }
  :: d_step { IS(SERVING & admitted, me) && log[me] >= floor[me] &&
         MOST(SERVING & (VOTE(0, me) | VOTE(1, me) | VOTE(2, me) | VOTE(3, me))) ->
       assert(log[me] >= base);
#ifdef NEVER_OPENS
       assert(founder != 3);
#endif
       for (k : 0 .. N - 1) { log[k] = (IS(SERVING & admitted, k) -> log[me] : log[k]) }; skip }
  :: d_step { IS(up, me) && founder != NOBODY && restarts < RESTARTS -> stop() }
  :: d_step { IS(up, me) && founder != NOBODY && restarts < RESTARTS ->
       stop(); log[me] = 0; entered = entered & ~BIT(me); joined = joined & ~BIT(me) }
  :: d_step { !IS(up, me) -> up = up | BIT(me) }
  od
}

init {
  byte each, length;
  atomic {
    for (each : 0 .. N - 1) { select (length : 0 .. 2); log[each] = length }
    each = 0; length = 0; ready = true
  }
}
