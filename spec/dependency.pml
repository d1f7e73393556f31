// Passing a lock on at prepare. Node A owns the hot row. FIRST writes it and prepares; SECOND takes the lock over,
// and records that it depends on FIRST. Each has one other participant, a peer, unless SECOND is on A alone.
// A may be sealed and keep running, and two controllers may recover it. Any message may be lost or delayed.
// With is_order_only, FIRST has only read the row, and SECOND survives its abort.
// The failures of the peers are left to commit.pml: here a peer's records are durable at once.
//
// variant NO_WITHHELD_VOTE violates commit_is_justified
// variant NO_CASCADE violates commit_is_justified
// variant NO_DEPENDENT_ABORTS_FIRST violates commit_is_justified
// variant NO_RECORDED_DEPENDENCY violates commit_is_justified
// variant NO_DURABLE_ACKNOWLEDGEMENT violates commit_is_justified
// variant NO_WAIT_IN_CONFIRM violates commit_is_justified
// variant NO_DURABLE_ABORT violates commit_is_justified
// variant NO_PROOF_BEFORE_CASCADE violates abort_is_justified
// variant NO_RAISED_VOTE violates timestamps_are_ordered
// variant NO_RAISED_VOTE_IN_RECOVERY violates timestamps_are_ordered
// variant NO_OWN_WATERMARK violates timestamps_are_ordered
// variant NO_ORDERED_OUTCOMES violates versions_are_ordered

#define FIRST 0
#define SECOND 1
#define MAX(a, b) ((a) > (b) -> (a) : (b))

// A vote or an outcome is a timestamp, or one of these.
#define UNKNOWN 0
#define ABORT 255

// States of a participant.
#define OPEN 0
#define PREPARED 1
#define COMMITTED 2
#define ABORTED 3
#define FORGOTTEN 4

#define LIVE 0
#define SEALED 1
#define RECOVERED 2

bool commit_is_justified, abort_is_justified, timestamps_are_ordered, versions_are_ordered;

// Node A. Its log has at most four records; a position of 0 means that there is no such record.
byte state[2], proposal[2], commit[2], prepare_position[2], outcome_position[2], log_length, durable_length, clock, status;
// is_dependent: SECOND has read the write of FIRST. is_recorded: its Prepare names FIRST.
bool is_dependent, is_recorded, is_alone, is_order_only, has_started;
byte peer_state[2], peer_proposal[2], peer_outcome[2];
// What A's resolver and each controller have heard from the peers, and what each controller has concluded.
byte heard[2];
typedef Controller { byte heard[2]; byte outcome[2] }
Controller controller[2];
byte final[2];
// History: the first outcome that anything acted on.
byte observed[2];
hidden byte response;

#define t _pid
#define HAS_PEER(transaction) (transaction == FIRST || !is_alone)
#define IS_DURABLE(position) (position != 0 && position <= durable_length)
#define HAS_ALL_PREPARES(transaction) \
  (IS_DURABLE(prepare_position[transaction]) && (!HAS_PEER(transaction) || peer_proposal[transaction] != 0))
#define HAS_DURABLE_ABORT (commit[FIRST] == ABORT && IS_DURABLE(outcome_position[FIRST]))
#define IS_COMMITTED(transaction) \
  (HAS_ALL_PREPARES(transaction) && (transaction == FIRST || !is_dependent || HAS_ALL_PREPARES(FIRST) || is_order_only && HAS_DURABLE_ABORT))
#define COMBINE(a, b) MAX(a, b) // ABORT is above every timestamp

inline check_aborts() {
  assert(abort_is_justified || (observed[FIRST] != ABORT || !IS_COMMITTED(FIRST)) && (observed[SECOND] != ABORT || !IS_COMMITTED(SECOND)))
}

inline observe(transaction, value) {
  assert(commit_is_justified || value == ABORT || IS_COMMITTED(transaction));
  assert(abort_is_justified || value != ABORT || !IS_COMMITTED(transaction));
  assert(timestamps_are_ordered || observed[transaction] == UNKNOWN || observed[transaction] == value);
  observed[transaction] = value;
  assert(timestamps_are_ordered || !is_dependent || observed[SECOND] == UNKNOWN || observed[SECOND] == ABORT ||
         is_order_only && observed[FIRST] == ABORT || observed[SECOND] > observed[FIRST])
}

// nodestate.State.GetVote. A dependency that is not prepared any more has committed.
#ifdef NO_DURABLE_ABORT
#define IS_ABORT_PENDING false
#else
#define IS_ABORT_PENDING (is_order_only && state[FIRST] == ABORTED && !HAS_DURABLE_ABORT)
#endif
#define IS_PENDING(transaction) (transaction == SECOND && is_recorded && (state[FIRST] == PREPARED || IS_ABORT_PENDING))
#if defined(NO_WITHHELD_VOTE)
#define CAN_VOTE(transaction) true
#else
#define CAN_VOTE(transaction) !IS_PENDING(transaction)
#endif
#ifdef NO_RAISED_VOTE
#define VOTE(transaction) proposal[transaction]
#else
#define VOTE(transaction) MAX(proposal[transaction], (transaction == SECOND && is_recorded && state[FIRST] == COMMITTED -> commit[FIRST] + 1 : 0))
#endif

#ifdef NO_ORDERED_OUTCOMES
#define ACCEPTS_OUTCOME true
#else
#define ACCEPTS_OUTCOME (peer_outcome[t] == ABORT || !IS_PENDING(t))
#endif

inline log_outcome(transaction, value) {
  if :: state[transaction] == PREPARED -> log_length++; outcome_position[transaction] = log_length :: else fi;
  state[transaction] = (value == ABORT -> ABORTED : COMMITTED); commit[transaction] = value
}

inline cascade() {
#ifndef NO_CASCADE
  if :: is_dependent && !is_order_only && state[SECOND] <= PREPARED -> log_outcome(SECOND, ABORT); observe(SECOND, ABORT) :: else fi
#else
  skip
#endif
}

inline decide(value) {
  if
  :: value == ABORT && t == FIRST ->
#ifdef NO_DEPENDENT_ABORTS_FIRST
     log_outcome(t, ABORT); cascade()
#else
     cascade(); log_outcome(t, ABORT)
#endif
  :: else -> log_outcome(t, value); clock = (value == ABORT -> clock : MAX(clock, value))
  fi;
#ifndef NO_WITHHELD_VOTE
  assert(versions_are_ordered || !is_dependent || state[SECOND] != COMMITTED || state[FIRST] != PREPARED);
#endif
  heard[t] = UNKNOWN
}

// A refusal is binding, and a commit that was forgotten looks like one.
inline ask_peer(result) {
  if :: peer_state[t] == OPEN -> peer_state[t] = ABORTED :: else fi;
  result = (peer_state[t] == PREPARED -> peer_proposal[t] : (peer_state[t] == COMMITTED -> peer_outcome[t] : ABORT))
}

inline decide_at_peer(vote) {
  peer_outcome[t] = COMBINE(vote, peer_proposal[t]); peer_state[t] = (peer_outcome[t] == ABORT -> ABORTED : COMMITTED);
  observe(t, peer_outcome[t])
}

// The sealed log, as recovery.sealedLog reads it.
#define IS_DECIDED_IN_LOG(transaction) (!IS_DURABLE(prepare_position[transaction]) || IS_DURABLE(outcome_position[transaction]))
#define OUTCOME_IN_LOG(transaction) (IS_DURABLE(outcome_position[transaction]) -> commit[transaction] : ABORT)
#ifdef NO_RECORDED_DEPENDENCY
#define HAS_DEPENDENCY_IN_LOG false
#else
#define HAS_DEPENDENCY_IN_LOG (t == SECOND && is_recorded)
#endif
// A dependency with an outcome in the log has committed, because a dependent's abort is logged before it.
#define DEPENDENCY(c) (IS_DECIDED_IN_LOG(FIRST) -> (commit[FIRST] == ABORT -> 1 : commit[FIRST]) : controller[c].outcome[FIRST])
#define HAS_SEALED_VOTE(c) (IS_DECIDED_IN_LOG(t) || !HAS_DEPENDENCY_IN_LOG || DEPENDENCY(c) != UNKNOWN)

inline get_sealed_vote(c) {
  if
  :: IS_DECIDED_IN_LOG(t) -> response = OUTCOME_IN_LOG(t)
  :: !IS_DECIDED_IN_LOG(t) && HAS_DEPENDENCY_IN_LOG ->
     response = DEPENDENCY(c);
#ifdef NO_RAISED_VOTE_IN_RECOVERY
     response = (response == ABORT -> ABORT : proposal[t])
#else
     response = (response == ABORT -> ABORT : MAX(proposal[t], response + 1))
#endif
  :: else -> response = proposal[t]
  fi
}

#ifdef NO_PROOF_BEFORE_CASCADE
#define MAY_CONCLUDE(c) true
#else
#define MAY_CONCLUDE(c) (controller[c].heard[t] != ABORT || t == SECOND || status == SEALED)
#endif

// Controller 1 is deposed: it goes on with an old view, in which A is SEALED, and records nothing.
#define RECOVER(c) \
  :: d_step { status != LIVE && !IS_DECIDED_IN_LOG(t) && controller[c].heard[t] == UNKNOWN -> \
              if :: HAS_PEER(t) -> ask_peer(controller[c].heard[t]) :: else -> controller[c].heard[t] = 1 fi } \
  :: d_step { controller[c].heard[t] != UNKNOWN && controller[c].outcome[t] == UNKNOWN && HAS_SEALED_VOTE(c) && MAY_CONCLUDE(c) -> \
              get_sealed_vote(c); controller[c].outcome[t] = COMBINE(response, controller[c].heard[t]) } \
  :: d_step { status != LIVE && peer_state[t] == PREPARED && HAS_SEALED_VOTE(c) -> get_sealed_vote(c); decide_at_peer(response) }

// Whether every node's resolved_before can exceed the commit timestamp.
#define IS_RESOLVED_AT_A(transaction, through) (prepare_position[transaction] == 0 || proposal[transaction] > through || IS_DURABLE(outcome_position[transaction]))
#define IS_RESOLVED_AT_PEER(transaction, through) (peer_state[transaction] != PREPARED || peer_proposal[transaction] > through)
#define IS_BELOW_WATERMARK(through) \
  ((status == RECOVERED || IS_RESOLVED_AT_A(FIRST, through) && IS_RESOLVED_AT_A(SECOND, through)) && \
   IS_RESOLVED_AT_PEER(FIRST, through) && IS_RESOLVED_AT_PEER(SECOND, through))

// The watermark ignores a recovered node, which may still run.
#ifdef NO_OWN_WATERMARK
#define IS_BELOW_OWN_PREPARES(through) true
#else
#define IS_BELOW_OWN_PREPARES(through) (state[SECOND] != PREPARED || proposal[SECOND] > through)
#endif

active [2] proctype Transaction() {
  do
  :: d_step { t == SECOND && state[t] == OPEN && (state[FIRST] == PREPARED || state[FIRST] == COMMITTED) -> is_dependent = true }
  :: d_step { state[t] == OPEN -> state[t] = ABORTED }
  :: d_step {
       has_started && state[t] == OPEN && (t == FIRST || is_dependent) ->
       clock++; proposal[t] = clock; state[t] = PREPARED; log_length++; prepare_position[t] = log_length;
       is_recorded = t == SECOND && state[FIRST] == PREPARED
     }
  // A peer's clock is behind or ahead.
  :: atomic {
       has_started && HAS_PEER(t) && peer_state[t] == OPEN && (t == FIRST || is_dependent) ->
       if :: peer_proposal[t] = 1 :: peer_proposal[t] = 5 + 4 * t fi;
       peer_state[t] = PREPARED; check_aborts()
     }

  // Confirm: the value that SECOND read reaches the client.
#ifdef NO_WAIT_IN_CONFIRM
  :: d_step { t == SECOND && is_dependent && !is_order_only && state[t] == OPEN && IS_DURABLE(prepare_position[FIRST]) -> assert(commit_is_justified || IS_COMMITTED(FIRST)) }
#else
  :: d_step { t == SECOND && is_dependent && !is_order_only && state[t] == OPEN && state[FIRST] != PREPARED -> assert(commit_is_justified || IS_COMMITTED(FIRST)) }
#endif

  // A coordinates or resolves. It aborts only after a proof that it is unfenced.
  :: d_step { HAS_PEER(t) && state[t] == PREPARED && IS_DURABLE(prepare_position[t]) && heard[t] == UNKNOWN -> ask_peer(heard[t]) }
  :: d_step { state[t] == PREPARED && heard[t] == ABORT && status == LIVE -> observe(t, ABORT); decide(ABORT) }
  :: d_step {
       state[t] == PREPARED && heard[t] != UNKNOWN && heard[t] != ABORT && CAN_VOTE(t) ->
       response = COMBINE(heard[t], VOTE(t)); observe(t, response); decide(response)
     }
  // On A alone, it is applied before it is durable, like any single-node commit.
  :: d_step { !HAS_PEER(t) && state[t] == PREPARED && CAN_VOTE(t) -> response = VOTE(t); decide(response) }
#ifdef NO_DURABLE_ACKNOWLEDGEMENT
  :: d_step { !HAS_PEER(t) && state[t] == COMMITTED -> observe(t, commit[t]) }
#else
  :: d_step { !HAS_PEER(t) && state[t] == COMMITTED && IS_DURABLE(prepare_position[t]) -> observe(t, commit[t]) }
#endif

  // The peer coordinates or resolves. It may reach the process of a sealed A.
  :: d_step { peer_state[t] == PREPARED && state[t] == PREPARED && IS_DURABLE(prepare_position[t]) && CAN_VOTE(t) -> response = VOTE(t); decide_at_peer(response) }
  :: d_step {
       peer_state[t] == PREPARED && state[t] != PREPARED ->
       if :: state[t] == OPEN -> state[t] = ABORTED :: else fi;
       response = (state[t] == COMMITTED -> commit[t] : ABORT); decide_at_peer(response)
     }
  :: d_step { peer_state[t] == PREPARED && status == RECOVERED -> decide_at_peer(final[t]) }
  :: d_step { state[t] == PREPARED && peer_outcome[t] != UNKNOWN && ACCEPTS_OUTCOME -> decide(peer_outcome[t]) }

  :: d_step { HAS_PEER(t) && state[t] == COMMITTED && IS_BELOW_WATERMARK(commit[t]) && IS_BELOW_OWN_PREPARES(commit[t]) -> state[t] = FORGOTTEN }
  :: d_step { peer_state[t] == COMMITTED && IS_BELOW_WATERMARK(peer_outcome[t]) -> peer_state[t] = FORGOTTEN }

  RECOVER(0)
  RECOVER(1)
  od
}

#define IS_CONCLUDED(transaction) (IS_DECIDED_IN_LOG(transaction) || controller[0].outcome[transaction] != UNKNOWN)
#define CONCLUSION(transaction) (IS_DECIDED_IN_LOG(transaction) -> OUTCOME_IN_LOG(transaction) : controller[0].outcome[transaction])

active proctype Log() {
  atomic { if :: skip :: is_alone = true fi; if :: skip :: is_order_only = true fi; has_started = true }
  do
  :: d_step { status == LIVE && durable_length < log_length -> durable_length++; check_aborts() }
  :: d_step { status == LIVE -> status = SEALED }
  :: d_step { // the final checkpoint, which also serves the proxy's lookup (I11)
       status == SEALED && IS_CONCLUDED(FIRST) && IS_CONCLUDED(SECOND) ->
       final[FIRST] = CONCLUSION(FIRST); final[SECOND] = CONCLUSION(SECOND); status = RECOVERED;
       observe(FIRST, final[FIRST]); observe(SECOND, final[SECOND])
     }
  od
}
