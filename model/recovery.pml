/*
 * Three control nodes on old disks and a new work store, of which one was started with --recover. These are the rules of
 * PendingRecoveries and AdmissionSeeker. Run it with scripts/model-check.
 *
 * Without marks, a node opens only on the answers of all nodes. With SERVING, the other two were open and had their marks
 * before the operator gave up their epoch, so they need only each other. The first node may fall silent at any time.
 * It may find that another has a newer log, and leave the recovery to that one, which the operator then restarts.
 *
 * Checked: no node that has had an answer from the first is open in the old epoch.
 *
 * Each of these must fail:
 *   UNTOLD      a node keeps the option to itself
 *   ENDS_EARLY  a node that leaves the recovery to another says no more of it
 *   FORGETS     with SERVING: a node forgets what a silent peer has said
 */

#define N 3

/* What each node says of itself, and whether it has been told that its epoch is given up. */
bool pending[N], recovered[N], open[N], told[N];
bool silent, yielded;

/* History, which no node can read. */
bool heard[N];

#ifdef UNTOLD
#define SAYS(n) false
#else
#define SAYS(n) pending[n]
#endif

proctype node(byte me) {
end:
  do
  :: d_step { me && !recovered[me] && !silent ->
       heard[me] = true;
       told[me] = SAYS(0) || (told[me] && recovered[0]);
       recovered[me] = recovered[0];
       open[me] = !told[me] && !pending[me] && !recovered[me] }
#ifdef SERVING
  :: d_step { me && !recovered[me] && silent ->
#ifdef FORGETS
       told[me] = false;
#endif
       open[me] = !told[me] && !pending[me] }
#endif
  :: d_step { !me -> silent = !silent }
  :: d_step { !me && !yielded && !recovered[me] ->
#ifdef ENDS_EARLY
       pending[me] = false;
#endif
       yielded = true }
  :: d_step { me == 1 && yielded && !recovered[me] -> pending[me] = true; open[me] = false }
  :: d_step { pending[me] && (me || !yielded) -> pending[me] = false; recovered[me] = true }
  :: assert(!(heard[me] && open[me]))
  od
}

init {
  atomic {
    pending[0] = true;
#ifdef SERVING
    open[1] = true; open[2] = true;
#endif
    run node(0); run node(1); run node(2)
  }
}
