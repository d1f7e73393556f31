// Read validation and read locks at commit. Node k owns key k. Two transactions each read any of the keys
// at a snapshot and write at least one, on one node or on both. Each committed transaction must have read
// the state just below its commit timestamp, so that timestamp order is a serial order. Two that are
// prepared must never wait for each other. A write on another node may travel with the Prepare. A transaction
// may take over the lock of a prepared one, and must then commit later. Durability is left to commit.pml and
// dependency.pml.
//
// variant NO_READ_VALIDATION violates reads_hold_at_commit
// variant NO_PREPARED_WRITER_CHECK violates reads_hold_at_commit
// variant NO_READ_LOCK violates reads_hold_at_commit
// variant NO_HIGHEST_PROPOSAL violates reads_hold_at_commit
// variant NO_OBSERVED_OUTCOME violates reads_hold_at_commit
// variant NO_REFUSAL violates prepares_never_cross
// variant NO_REFUSAL_OF_CARRIED_WRITE violates prepares_never_cross
// variant NO_TAKEOVER_BEFORE_PREPARE violates dependencies_never_cross
// variant NO_VOTE_ABOVE_DEPENDENCY violates dependent_commits_later

#define SKEW 4
#define BIT(index) (1 << (index))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

bool reads_hold_at_commit, prepares_never_cross, dependencies_never_cross, dependent_commits_later;

// Every mask has one bit per key, and so per node. seen_mask holds the reads that saw the other's write.
typedef Transaction {
  byte coordinator; byte reads; byte writes; byte snapshot; byte read_mask; byte seen_mask; byte locked_mask;
  byte prepared_mask; byte applied_mask; byte waiting_mask; byte inherited_mask; byte proposal[2]; byte commit
}
Transaction transaction[2];
byte clock[2];
bool has_started;

#define T transaction[_pid / 2]
#define U transaction[1 - _pid / 2]
#define n (_pid % 2)
#define HAS(mask) ((mask & BIT(n)) != 0)
#define PARTICIPANTS (T.reads | T.writes | BIT(T.coordinator))
#define IS_OTHER_WRITING (HAS(U.prepared_mask) && HAS(U.writes))
#define HAS_OTHER_WRITTEN (HAS(U.applied_mask) && HAS(U.writes))

#ifdef NO_READ_VALIDATION
#define IS_STALE false
#else
#define IS_STALE (HAS(T.reads) && HAS_OTHER_WRITTEN && U.commit > T.snapshot)
#endif

#ifdef NO_PREPARED_WRITER_CHECK
#define MEETS_WRITER false
#else
#define MEETS_WRITER (HAS(T.reads) && IS_OTHER_WRITING)
#endif

#ifdef NO_READ_LOCK
#define MEETS_READER false
#else
#define MEETS_READER (HAS(T.writes) && HAS(U.prepared_mask) && HAS(U.reads))
#endif

#define MEETS_LOCK (HAS(T.writes) && !HAS(T.locked_mask) && HAS(U.locked_mask))

#ifdef NO_TAKEOVER_BEFORE_PREPARE
#define MAY_TAKE_OVER true
#else
#define MAY_TAKE_OVER (T.prepared_mask == 0)
#endif

// The coordinator's participant prepares first.
#define CAN_PREPARE (T.snapshot != 0 && T.commit == 0 && T.read_mask == T.reads && (T.writes & ~T.locked_mask & BIT(T.coordinator)) == 0 && \
                     HAS(PARTICIPANTS) && !HAS(T.prepared_mask) && (n == T.coordinator || T.prepared_mask != 0))

inline abort_transaction() { T.snapshot = 0; T.read_mask = 0; T.seen_mask = 0; T.locked_mask = 0; T.prepared_mask = 0; T.waiting_mask = 0; T.inherited_mask = 0; T.writes = 0 }

// One process for each transaction and node.
active [4] proctype Participant() {
  do
  :: atomic {
       has_started && T.reads == 0 ->
       T.coordinator = n; clock[n]++; T.snapshot = clock[n];
       if :: T.reads = 1 :: T.reads = 2 :: T.reads = 3 fi;
       if :: T.writes = 1 :: T.writes = 2 :: T.writes = 3 fi
     }
  :: d_step {
       T.snapshot != 0 && HAS(T.reads) && !HAS(T.read_mask) && !(IS_OTHER_WRITING && U.proposal[n] <= T.snapshot) ->
       clock[n] = MAX(clock[n], T.snapshot); T.read_mask = T.read_mask | BIT(n);
       if :: HAS_OTHER_WRITTEN && U.commit <= T.snapshot -> T.seen_mask = T.seen_mask | BIT(n) :: else fi
     }
  :: d_step { T.commit == 0 && HAS(T.writes) && !HAS(T.locked_mask) && !HAS(U.locked_mask) -> T.locked_mask = T.locked_mask | BIT(n) }
  :: d_step { // takeOverLock
       T.commit == 0 && MEETS_LOCK && HAS(U.prepared_mask) && MAY_TAKE_OVER ->
       T.locked_mask = T.locked_mask | BIT(n); T.inherited_mask = T.inherited_mask | BIT(n);
       assert(dependencies_never_cross || !U.inherited_mask)
     }

  // logWrites
  :: d_step {
       CAN_PREPARE && !IS_STALE && !MEETS_WRITER && !MEETS_READER && !MEETS_LOCK ->
       T.locked_mask = T.locked_mask | (T.writes & BIT(n));
       clock[n] = MAX(clock[n], T.snapshot) + 1; T.proposal[n] = clock[n];
       T.prepared_mask = T.prepared_mask | BIT(n); T.waiting_mask = 0
     }
  :: d_step { CAN_PREPARE && IS_STALE -> abort_transaction() }
  :: d_step {
       CAN_PREPARE && (MEETS_WRITER || MEETS_READER || MEETS_LOCK) ->
#if defined(NO_REFUSAL)
       T.waiting_mask = BIT(n);
#elif defined(NO_REFUSAL_OF_CARRIED_WRITE)
       if :: n == T.coordinator || MEETS_LOCK -> T.waiting_mask = BIT(n) :: else -> abort_transaction() fi;
#else
       if :: n == T.coordinator -> T.waiting_mask = BIT(n) :: else -> abort_transaction() fi;
#endif
       assert(prepares_never_cross || !T.waiting_mask || !U.waiting_mask || !T.prepared_mask || !U.prepared_mask)
     }

  :: d_step {
       n == T.coordinator && T.commit == 0 && T.snapshot != 0 && T.prepared_mask == PARTICIPANTS && (T.inherited_mask & ~U.applied_mask) == 0 ->
#ifdef NO_HIGHEST_PROPOSAL
       T.commit = T.proposal[n];
#else
       T.commit = MAX(T.proposal[0], T.proposal[1]);
#endif
#ifndef NO_VOTE_ABOVE_DEPENDENCY
       T.commit = MAX(T.commit, (T.inherited_mask -> U.commit + 1 : 0));
#endif
       assert(dependent_commits_later || !T.inherited_mask || T.commit > U.commit)
     }
  :: d_step { // the outcome
       T.commit != 0 && HAS(T.prepared_mask) ->
#ifndef NO_OBSERVED_OUTCOME
       clock[n] = MAX(clock[n], T.commit);
#endif
       T.prepared_mask = T.prepared_mask & ~BIT(n); T.locked_mask = T.locked_mask & ~BIT(n); T.applied_mask = T.applied_mask | BIT(n)
     }
  od
}

// Equal commit timestamps are allowed only without a conflict.
#define READS_HOLD(t, u) (transaction[t].seen_mask == (transaction[u].commit <= transaction[t].commit -> transaction[t].reads & transaction[u].writes : 0))

active proctype Check() {
  atomic { if :: skip :: clock[0] = SKEW fi; has_started = true }
  transaction[0].commit != 0 && transaction[1].commit != 0;
  assert(reads_hold_at_commit || READS_HOLD(0, 1) && READS_HOLD(1, 0))
}
