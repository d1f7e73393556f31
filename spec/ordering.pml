// Commit dependencies for every pair of lock modes (I13). Three transactions each read, put or add to one key on each
// of two nodes. None waits for a prepared one: it sees that one's writes, and is ordered after it. The serial order is
// the order of the decisions. Timestamps, logs and failures are left to dependency.pml.
//
// variant NO_READ_DEPENDENCY violates is_serializable
// variant NO_DELTA_DEPENDENCY violates versions_are_ordered
// variant NO_ORDER_AFTER_READER violates is_serializable
// variant NO_LATEST_VALIDATION violates is_serializable
// variant NO_IMPLIED_CHECK violates is_serializable
// variant NO_POSTPONED_OUTCOME violates versions_are_ordered
// variant NO_RANK_CHECK violates has_progress
// variant NO_CLOCK_IN_REPLY violates has_progress

#define t _pid
#define SELF (1 << _pid)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
// Transactions 0 and 1 are coordinated by node 0, and transaction 2 by node 1.
#define LOCAL (_pid / 2)
#define REMOTE (1 - _pid / 2)

bool is_serializable, versions_are_ordered, has_progress;

// A set of transactions is a bit mask. A value is the set of the writers that it reflects.
typedef Node {
  byte readers; byte putters; byte adders; byte prepared; byte stored; byte clock;
  // dependencies abort their dependent with them. predecessors only precede it.
  byte seen[3]; byte dependencies[3]; byte predecessors[3]
}
Node node[2];
// rank is the coordinator's proposal. history holds the writers of each key that have committed.
byte rank[3], committed, aborted, doomed, history[2];
hidden byte other, key, needed;

#define WRITERS(n) (node[n].putters | node[n].adders)
#define OPEN(set, n) ((set) & ~node[n].prepared)
#define PREPARED(set, n) ((set) & node[n].prepared)
#define LATEST(n) (node[n].stored | PREPARED(WRITERS(n), n))
#define LOWER_RANKS ((rank[0] < rank[t]) | (rank[1] < rank[t]) << 1 | (rank[2] < rank[t]) << 2)
#define PENDING(n) (node[n].dependencies[t] | node[n].predecessors[t])

inline access(n) {
  if
  :: node[n].readers = node[n].readers | SELF; node[n].seen[t] = LATEST(n);
#ifndef NO_READ_DEPENDENCY
     node[n].dependencies[t] = PREPARED(WRITERS(n), n)
#endif
  :: OPEN(WRITERS(n), n) == 0 ->
     node[n].putters = node[n].putters | SELF; node[n].seen[t] = LATEST(n); node[n].dependencies[t] = PREPARED(WRITERS(n), n)
  :: OPEN(node[n].putters, n) == 0 ->
     node[n].adders = node[n].adders | SELF;
#ifndef NO_DELTA_DEPENDENCY
     node[n].dependencies[t] = PREPARED(node[n].putters, n)
#endif
  fi
}

#ifdef NO_LATEST_VALIDATION
#define IS_VALID(n) !(doomed & SELF)
#else
#define IS_VALID(n) (!(doomed & SELF) && (!(node[n].readers & SELF) || node[n].seen[t] == LATEST(n)))
#endif

inline prepare(n) {
#ifndef NO_ORDER_AFTER_READER
  node[n].predecessors[t] = ((WRITERS(n) & SELF) -> PREPARED(node[n].readers, n) : 0);
#endif
#ifdef NO_RANK_CHECK
  needed = 0;
#else
  // A dependency that was taken before the transaction had a rank is not checked again.
  needed = node[n].predecessors[t] | (is_speculative -> node[n].dependencies[t] : 0);
#endif
  if
  :: IS_VALID(n) && (needed & ~LOWER_RANKS) == 0 -> node[n].prepared = node[n].prepared | SELF; node[n].clock = MAX(node[n].clock, rank[t])
  :: else -> doomed = doomed | SELF
  fi
}

inline apply_outcome(n) {
  if
  :: committed & SELF & node[n].putters -> node[n].stored = node[n].seen[t] | SELF
  :: committed & SELF & node[n].adders -> node[n].stored = node[n].stored | SELF
  :: else
  fi;
  // An abort ends the dependents on this node in the same step.
  needed = SELF;
  for (other : 0 .. 5) {
    if :: (aborted & SELF) && (node[n].dependencies[other % 3] & needed) -> needed = needed | 1 << (other % 3) :: else fi
  }
  doomed = doomed | needed & ~SELF;
  for (other : 0 .. 2) {
    if :: needed & 1 << other -> node[n].seen[other] = 0; node[n].dependencies[other] = 0; node[n].predecessors[other] = 0 :: else fi;
    node[n].dependencies[other] = node[n].dependencies[other] & ~needed;
    node[n].predecessors[other] = node[n].predecessors[other] & ~needed
  }
  node[n].readers = node[n].readers & ~needed; node[n].putters = node[n].putters & ~needed; node[n].adders = node[n].adders & ~needed;
  node[n].prepared = node[n].prepared & ~needed
}

active [3] proctype Transaction() {
  bool is_speculative;
  // The remote node does not withhold its vote for the dependencies that the coordinator has too.
  byte implied;
  atomic { access(LOCAL) }
  if
  :: atomic {
       access(REMOTE);
#ifndef NO_CLOCK_IN_REPLY
       node[LOCAL].clock = MAX(node[LOCAL].clock, node[REMOTE].clock)
#endif
     }
     d_step { rank[t] = node[LOCAL].clock + 1; prepare(LOCAL); implied = node[LOCAL].dependencies[t] }
     d_step { prepare(REMOTE) }
  :: d_step { rank[t] = node[LOCAL].clock + 1; prepare(LOCAL); implied = node[LOCAL].dependencies[t] }
     atomic {
       if :: access(REMOTE); is_speculative = true; prepare(REMOTE); is_speculative = false :: doomed = doomed | SELF fi
     }
  fi;
#ifdef NO_IMPLIED_CHECK
  implied = 7;
#endif
  if
  :: d_step { doomed & SELF -> aborted = aborted | SELF; implied = 0 }
  :: d_step {
       !(doomed & SELF) && PENDING(LOCAL) == 0 && (PENDING(REMOTE) & ~implied) == 0 ->
       for (key : 0 .. 1) {
#if !defined(NO_DELTA_DEPENDENCY) && !defined(NO_POSTPONED_OUTCOME)
         assert(is_serializable || (node[key].adders & SELF) || node[key].seen[t] == history[key]);
#endif
         history[key] = history[key] | WRITERS(key) & SELF
       }
       committed = committed | SELF; implied = 0
     }
  fi;
  d_step { apply_outcome(LOCAL) }
  d_step {
#ifndef NO_POSTPONED_OUTCOME
    (aborted & SELF) || PENDING(REMOTE) == 0 ->
#endif
    apply_outcome(REMOTE); rank[t] = 0
  }
}

active proctype Monitor() {
  timeout ->
  assert(has_progress || (committed | aborted) == 7 && (node[0].prepared | node[1].prepared) == 0 ||
         OPEN(WRITERS(0), 0) != 0 && OPEN(WRITERS(1), 1) != 0); // open transactions deadlock, and one is aborted
  assert(versions_are_ordered || (committed | aborted) != 7 || node[0].stored == history[0] && node[1].stored == history[1])
}
