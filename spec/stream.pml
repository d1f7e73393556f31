// A replication stream that merges the logs, and resumes from its consumer's position. Clocks have any skew.
//
// Sets of commit timestamps are bit masks. Node 0 owns the range that can move, and node 1 owns another that takes part in the
// one transaction on two nodes. Node 2 registers at any time, with the slowest clock. A handoff's floor is that of its source, also
// when its first target fails. Every record is durable at once; ring.pml covers what a reader may take as such.
//
// variant NO_PREPARE_BOUND violates no_commit_is_skipped
// variant NO_VIEW_AFTER_LOGS violates no_commit_is_skipped
// variant NO_GRANT_WAIT violates no_commit_is_skipped
// variant NO_RELEASE_BOUND violates no_commit_is_skipped
// variant NO_END_POSITION violates no_commit_is_repeated

#define MAX_TIME 4
#define INFINITE 7
#define NONE 3
#define BIT(time) (1 << (time))
#define THROUGH(time) (BIT((time) + 1) - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define IS_LIVE(node) (node < node_count && !is_sealed[node])

bool no_commit_is_skipped, no_commit_is_repeated;

byte node_count = 2, clock[3], logged[3], proposal[2], prepared_mask, decided_commit, commit_count;
bool is_sealed[3], has_moved, has_failed;
// The node that serves the range, or else the target of its handoff and that handoff's floor.
byte holder, target = NONE, floor;
// The cluster state's owner, whether that has yet to acquire a grant, and the stamp of a release that it does not show yet.
byte recorded_owner, unrecorded_release;
bool is_granted;

active proctype Cluster() {
  byte node;
  do
  :: atomic {
       select(node : 0 .. 2);
       if
       :: IS_LIVE(node) && clock[node] < MAX_TIME -> clock[node]++ // a slot, which the stream can ask for
       :: holder == node && clock[node] < MAX_TIME && commit_count < 2 ->
         clock[node]++; logged[node] = logged[node] | BIT(clock[node]); commit_count++
       :: node < 2 && holder == 0 && !has_failed && proposal[node] == 0 && clock[node] < MAX_TIME ->
         clock[node]++; proposal[node] = clock[node]; prepared_mask = prepared_mask | BIT(node)
       :: node < 2 && (prepared_mask & BIT(node)) && proposal[0] > 0 && proposal[1] > 0 ->
         decided_commit = MAX(proposal[0], proposal[1]); prepared_mask = prepared_mask & ~BIT(node);
         clock[node] = MAX(clock[node], decided_commit); logged[node] = logged[node] | BIT(decided_commit)
       :: node == node_count -> node_count++
       :: node > 0 && IS_LIVE(node) && holder == 0 && !has_moved && prepared_mask == 0 && clock[0] < MAX_TIME ->
         clock[0]++; floor = clock[0]; unrecorded_release = floor; holder = NONE; target = node; has_moved = true
       :: target == node -> clock[node] = MAX(clock[node], floor); holder = node; target = NONE
       :: holder == node && (recorded_owner != node || is_granted) -> recorded_owner = node; is_granted = false; unrecorded_release = 0
       :: node < 2 && (holder == node || target == node) && !has_failed && prepared_mask == 0 ->
         floor = (holder == node -> clock[node] : floor); is_sealed[node] = true; has_failed = true; holder = NONE; target = NONE
       :: IS_LIVE(node) && holder == NONE && target == NONE -> target = node; recorded_owner = node; is_granted = true; unrecorded_release = 0
       :: skip
       fi;
       node = 0
     }
  od
}

active proctype Stream() {
  // The consumer has the commits in delivered, and every one below start.
  byte start = 1, delivered, known_count = 2, node, watermark, pending, last;
  do
  :: atomic { watermark = INFINITE; pending = 0; node = 0 }
    do
    :: d_step {
         node < known_count -> pending = pending | logged[node];
         watermark = (is_sealed[node] -> watermark : MIN(watermark, clock[node]));
#ifndef NO_PREPARE_BOUND
         if
         :: node < 2 && (prepared_mask & BIT(node)) -> watermark = MIN(watermark, proposal[node] - 1)
         :: else
         fi;
#endif
         node++
       }
    :: node == known_count -> break
    od;
    atomic {
#ifndef NO_VIEW_AFTER_LOGS
      watermark = (node_count > known_count -> 0 : watermark);
#endif
#ifndef NO_GRANT_WAIT
      watermark = (is_granted || is_sealed[recorded_owner] -> 0 : watermark);
#endif
#ifndef NO_RELEASE_BOUND
      watermark = (unrecorded_release > 0 -> MIN(watermark, unrecorded_release) : watermark);
#endif
      known_count = node_count;
      // The connection may end after any transaction. The consumer resumes from the end of its last, or from a keepalive.
      select(last : 0 .. MAX_TIME);
      last = MIN(last, watermark);
      pending = pending & THROUGH(last) & ~THROUGH(start - 1);
      no_commit_is_repeated = (pending & delivered) == 0;
      assert(no_commit_is_repeated);
      delivered = delivered | pending;
#ifdef NO_END_POSITION
      start = MAX(start, last);
#else
      start = MAX(start, last + 1);
#endif
      // A transaction on two nodes is whole only with both parts.
      no_commit_is_skipped = ((logged[0] | logged[1] | logged[2]) & THROUGH(start - 1) & ~delivered) == 0 &&
        (prepared_mask == 0 || proposal[0] == 0 || proposal[1] == 0 || MAX(proposal[0], proposal[1]) >= start);
      assert(no_commit_is_skipped);
      no_commit_is_skipped = false; no_commit_is_repeated = false; last = 0; watermark = 0; pending = 0; node = 0
    }
  od
}
