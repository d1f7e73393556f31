// A read-only transaction over keys x and y, with skewed clocks, against three writers: one of both keys,
// one of x and one of y. Node B owns y. Node A owns x until it releases it to C, or is sealed and C takes
// over. A sealed A keeps serving, and the reader may go to any node that believes that it owns x.
//
// variant NO_FRESHNESS_PROOF violates read_is_fresh
// variant NO_READING violates read_is_fresh
// variant NO_ACQUIRED_READING violates read_is_fresh
// variant NO_WAIT_UP_TO_READING violates read_is_fresh
// variant NO_WAIT_IN_REVALIDATION violates read_is_snapshot
// variant NO_LEASE violates read_is_snapshot
// variant NO_FLOOR violates read_is_snapshot
// variant NO_OBSERVE violates read_is_snapshot
// variant NO_REVALIDATION violates read_is_snapshot
// variant NO_DEPENDENCY violates read_is_durable

#define A 0
#define B 1
#define C 2
#define LEASE 2
#define SKEW 5
#define NONE 3

// Writers. BOTH prepares on two nodes; the others commit on one.
#define BOTH 0
#define ONLY_X 1
#define ONLY_Y 2

#define BIT(index) (1 << (index))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

bool read_is_fresh, read_is_snapshot, read_is_durable;

// durable_clock is the clock of the node's last durable slot.
byte clock[3], durable_clock[3], acquired_at, release_floor;
bool is_sealed, is_released, has_started;

// Per key (x, then y): the proposals of the writer of both keys and of the writer of that key alone.
// is_prepared means that the former has no outcome yet. x has two copies, at A and at C.
typedef Copy { byte joint_proposal; byte single_stamp; bool is_prepared }
Copy copy[3];
// The commit timestamp of each writer, set when it is acknowledged, and the node on which it wrote x.
byte commit[3], joint_node = NONE, single_node = NONE;

// The reader. seen has one mask of writers for each key.
byte snapshot, reading[3], dependency[3], read_node[2] = NONE, seen[2], target, confirmed_mask;
byte acknowledged_before;
bool is_done;
hidden byte limit, uncertain;

#define n _pid
#define KEY (n == B -> 1 : 0)
#define SINGLE (n == B -> ONLY_Y : ONLY_X)
#define IS_OWNER(node) (has_started && (node == B || node == A && !is_released || node == C && acquired_at != 0))
#define HAS_JOINT(node) (copy[node].joint_proposal != 0 && !copy[node].is_prepared)
#define IS_JOINT_DURABLE(node) (copy[node].joint_proposal != 0 && copy[node].joint_proposal <= durable_clock[node])
#define IS_BETWEEN(timestamp) (timestamp > snapshot && timestamp <= target)
#define IS_READING (snapshot != 0 && !is_done)

#define MUST_WAIT(through) (copy[n].is_prepared && copy[n].joint_proposal <= through)

#ifdef NO_WAIT_UP_TO_READING
#define READ_MUST_WAIT MUST_WAIT(snapshot)
#else
#define READ_MUST_WAIT MUST_WAIT(MAX(snapshot, READING))
#endif

#ifdef NO_WAIT_IN_REVALIDATION
#define VALIDATION_MUST_WAIT false
#else
#define VALIDATION_MUST_WAIT MUST_WAIT(target)
#endif

#if defined(NO_READING)
#define READING 0
#elif defined(NO_ACQUIRED_READING)
#define READING reading[n]
#else
#define READING MAX(reading[n], (n == C -> acquired_at : 0))
#endif

inline observe(timestamp) { clock[n] = MAX(clock[n], timestamp) }

inline observe_read(timestamp) {
#ifdef NO_OBSERVE
  skip
#else
  observe(timestamp)
#endif
}

inline start_participant() {
  clock[n]++; reading[n] = clock[n];
#ifndef NO_FRESHNESS_PROOF
  dependency[n] = reading[n]
#endif
}

inline depend_on(stamp) {
#ifndef NO_DEPENDENCY
  dependency[n] = MAX(dependency[n], stamp)
#else
  skip
#endif
}

inline acquire(floor) {
#ifndef NO_FLOOR
  observe(floor);
#endif
  clock[C]++; acquired_at = clock[C]
}

active [3] proctype Node() {
  do
  :: d_step { durable_clock[n] < clock[n] && !(n == A && is_sealed) -> durable_clock[n] = clock[n] }

  // The writer of one key: it is visible at once and acknowledged when durable.
  :: d_step {
       IS_OWNER(n) && !copy[n].is_prepared && (n == B -> copy[B].single_stamp == 0 : single_node == NONE) ->
       clock[n]++; copy[n].single_stamp = clock[n]; single_node = (n == B -> single_node : n)
     }
  :: d_step {
       commit[SINGLE] == 0 && (n == B || n == single_node) && copy[n].single_stamp != 0 && copy[n].single_stamp <= durable_clock[n] ->
       commit[SINGLE] = copy[n].single_stamp
     }

  // The writer of both keys: it is acknowledged before its outcome reaches the participants.
  :: d_step {
       IS_OWNER(n) && (n == B -> copy[B].joint_proposal == 0 : joint_node == NONE) ->
       clock[n]++; copy[n].joint_proposal = clock[n]; copy[n].is_prepared = true; joint_node = (n == B -> joint_node : n)
     }
  :: d_step {
       n == joint_node && commit[BOTH] == 0 && IS_JOINT_DURABLE(n) && IS_JOINT_DURABLE(B) ->
       commit[BOTH] = MAX(copy[n].joint_proposal, copy[B].joint_proposal)
     }
  :: d_step { copy[n].is_prepared && commit[BOTH] != 0 -> copy[n].is_prepared = false; observe(commit[BOTH]) }

  // x changes its owner.
  :: d_step { n == A && has_started && !is_released -> is_sealed = true }
  :: d_step {
       n == A && has_started && !is_released && !is_sealed && !copy[A].is_prepared ->
       clock[A]++; durable_clock[A] = clock[A]; is_released = true; release_floor = clock[A]
     }
  :: d_step {
       n == C && acquired_at == 0 && (is_released || is_sealed && (!IS_JOINT_DURABLE(A) || commit[BOTH] != 0)) ->
       copy[C].joint_proposal = (IS_JOINT_DURABLE(A) -> copy[A].joint_proposal : 0);
       copy[C].single_stamp = (copy[A].single_stamp <= durable_clock[A] -> copy[A].single_stamp : 0);
       limit = (is_released -> release_floor : MAX(durable_clock[A] + LEASE, (IS_JOINT_DURABLE(A) -> commit[BOTH] : 0)));
       acquire(limit)
     }

  // The reader begins on any node, then contacts the others.
  :: d_step {
       has_started && snapshot == 0 ->
       start_participant(); snapshot = reading[n];
       acknowledged_before = (commit[0] -> 1 : 0) | (commit[1] -> 2 : 0) | (commit[2] -> 4 : 0)
     }
  :: d_step { IS_READING && reading[n] == 0 && IS_OWNER(n) && read_node[KEY] == NONE -> observe_read(snapshot); start_participant() }
  :: d_step {
       IS_READING && target == 0 && reading[n] != 0 && IS_OWNER(n) && read_node[KEY] == NONE && !READ_MUST_WAIT ->
       observe_read(snapshot); limit = READING; uncertain = 0;
       if :: HAS_JOINT(n) && copy[n].joint_proposal <= limit -> uncertain = commit[BOTH] :: else fi;
       if :: copy[n].single_stamp <= limit -> uncertain = MAX(uncertain, copy[n].single_stamp) :: else fi;
       if
       :: uncertain > snapshot && read_node[1 - KEY] == NONE -> snapshot = uncertain
       :: uncertain > snapshot && read_node[1 - KEY] != NONE -> target = uncertain
       :: else ->
          read_node[KEY] = n; limit = (n == C -> acquired_at : 0); depend_on(limit);
          if :: HAS_JOINT(n) && commit[BOTH] <= snapshot -> seen[KEY] = BIT(BOTH); depend_on(copy[n].joint_proposal) :: else fi;
          if
          :: copy[n].single_stamp != 0 && copy[n].single_stamp <= snapshot -> seen[KEY] = seen[KEY] | BIT(SINGLE); depend_on(copy[n].single_stamp)
          :: else
          fi
       fi
     }
  :: d_step { // advance; a read that does not hold at target blocks the reader for good, which stands for 40001
       target != 0 && read_node[KEY] == n &&
#ifndef NO_REVALIDATION
       IS_OWNER(n) && !VALIDATION_MUST_WAIT && !IS_BETWEEN(copy[n].single_stamp) && !(HAS_JOINT(n) && IS_BETWEEN(commit[BOTH])) &&
#endif
       true -> observe_read(target); snapshot = target; target = 0
     }
  :: d_step { // the barrier
       IS_READING && read_node[0] != NONE && read_node[1] != NONE && read_node[KEY] == n && durable_clock[n] >= dependency[n] &&
#ifndef NO_LEASE
       durable_clock[n] + LEASE >= snapshot &&
#endif
       true -> confirmed_mask = confirmed_mask | BIT(KEY)
     }
  od
}

#define IS_IN_SNAPSHOT(writer) (commit[writer] == 0 || (commit[writer] <= snapshot) == IS_SEEN(writer))
#define IS_SEEN(writer) (((seen[0] | seen[1]) & BIT(writer)) != 0)

active proctype Client() {
  atomic {
    if :: skip :: clock[A] = SKEW :: clock[B] = SKEW :: clock[C] = SKEW fi;
    has_started = true
  }
  d_step {
    confirmed_mask == 3 ->
    assert(read_is_fresh || (acknowledged_before & ~seen[0] & ~BIT(ONLY_Y)) == 0 && (acknowledged_before & ~seen[1] & ~BIT(ONLY_X)) == 0);
    assert(read_is_durable || !IS_SEEN(ONLY_X) || copy[single_node].single_stamp <= durable_clock[single_node]);
    assert(read_is_durable || !IS_SEEN(ONLY_Y) || copy[B].single_stamp <= durable_clock[B]);
    is_done = true; acknowledged_before = 0; read_node[0] = NONE; read_node[1] = NONE;
    reading[A] = 0; reading[B] = 0; reading[C] = 0; dependency[A] = 0; dependency[B] = 0; dependency[C] = 0
  }
  // The result stays the state at the snapshot, whatever commits later.
  do
  :: assert(read_is_snapshot || IS_IN_SNAPSHOT(BOTH) && IS_IN_SNAPSHOT(ONLY_X) && IS_IN_SNAPSHOT(ONLY_Y) &&
            (seen[0] & BIT(BOTH)) == (seen[1] & BIT(BOTH)))
  od
}
