// One transaction on three nodes: prepares, outcomes, resolution from votes, forgetting, recovery by
// two controllers, node removal, and the proxy's outcome lookup. Node 0 coordinates. A sealed node
// keeps running, but nothing that it logs becomes durable. Any message may be lost or delayed. The Prepare
// is the first message that node 2 gets, so a query may find no participant there to end.
//
// variant NO_DURABLE_VOTE violates commit_has_all_prepares
// variant NO_DURABLE_OWN_PREPARE violates commit_has_all_prepares
// variant NO_BINDING_REFUSAL violates abort_lacks_a_prepare
// variant NO_REMEMBERED_REFUSAL violates abort_lacks_a_prepare
// variant NO_WAIT_AFTER_PREPARE violates abort_lacks_a_prepare
// variant NO_SEAL_BEFORE_VOTE violates abort_lacks_a_prepare
// variant NO_DURABLE_WATERMARK violates abort_lacks_a_prepare
// variant NO_SEALED_IN_WATERMARK violates abort_lacks_a_prepare
// variant NO_WATERMARK_FOR_REMOVAL violates abort_lacks_a_prepare
// variant NO_PROOF_BEFORE_ABORT violates abort_lacks_a_prepare
// variant NO_RECORDED_FINAL violates abort_lacks_a_prepare
// variant NO_FINISHED_LOOKUP violates abort_lacks_a_prepare
// variant NO_FINAL_IN_LOOKUP violates abort_lacks_a_prepare
// variant NO_TRUNCATION_CHECK violates abort_lacks_a_prepare

#define NODE_COUNT 3
#define ALL_NODES 7
#define BIT(index) (1 << (index))

// States of a participant, in memory and in the durable log.
#define OPEN 0
#define ENDED 1
#define PREPARED 2
#define COMMITTED 3
#define ABORTED 4
#define FORGOTTEN 5

#define LIVE 0
#define SEALED 1
#define RECOVERED 2
#define REMOVED 3

// A resolver is the mask of the nodes that responded with PREPARED, or one of these.
#define FOUND_COMMIT ALL_NODES
#define FOUND_ABORT 8

bool commit_has_all_prepares, abort_lacks_a_prepare;

byte memory[NODE_COUNT], durable[NODE_COUNT], final[NODE_COUNT], status[NODE_COUNT];
byte accepted_mask, sent_outcome;
bool is_refusal_sent;
byte resolver[NODE_COUNT], recovery[NODE_COUNT];
// The deposed controller's recovery of node 0.
byte deposed_recovery;
bool is_deposed, is_prepare_sent;

// History: the nodes whose Prepare became durable, and whether anything acted on an abort.
byte prepared_mask;
bool is_abort_observed;

#define n _pid
#define NEXT ((n + 1) % NODE_COUNT)
#define PREVIOUS ((n + 2) % NODE_COUNT)
#define IS_DECIDED(state) (state >= COMMITTED)

// Whether the node's resolved_before can exceed the commit timestamp, or it no longer counts.
#if defined(NO_DURABLE_WATERMARK)
#define IS_RESOLVED(node) (IS_DECIDED(memory[node]) || status[node] >= RECOVERED)
#elif defined(NO_SEALED_IN_WATERMARK)
#define IS_RESOLVED(node) (IS_DECIDED(durable[node]) || status[node] >= SEALED)
#else
#define IS_RESOLVED(node) (IS_DECIDED(durable[node]) || status[node] >= RECOVERED)
#endif
#define IS_BELOW_WATERMARK (IS_RESOLVED(0) && IS_RESOLVED(1) && IS_RESOLVED(2))

#ifdef NO_DURABLE_VOTE
#define CAN_VOTE(node) true
#else
#define CAN_VOTE(node) (memory[node] != PREPARED || durable[node] == PREPARED)
#endif

#ifdef NO_DURABLE_OWN_PREPARE
#define CAN_RESOLVE (memory[n] == PREPARED)
#else
#define CAN_RESOLVE (memory[n] == PREPARED && durable[n] == PREPARED)
#endif

#ifdef NO_SEAL_BEFORE_VOTE
#define IS_LOG_FINAL(node) true
#else
#define IS_LOG_FINAL(node) (status[node] != LIVE)
#endif

#define IS_MISSING(votes, node) (votes != FOUND_ABORT && !(votes & BIT(node)))
#define IS_RECOVERING (status[n] == SEALED && durable[n] == PREPARED)

inline check_abort() { assert(abort_lacks_a_prepare || !is_abort_observed || prepared_mask != ALL_NODES) }

inline observe(outcome) {
  if
  :: outcome == COMMITTED -> assert(commit_has_all_prepares || prepared_mask == ALL_NODES)
  :: else -> is_abort_observed = true; check_abort()
  fi
}

// The coordinator also replies to the client and sends the outcome.
inline decide(outcome) {
  memory[n] = outcome; resolver[n] = 0; observe(memory[n]);
  if :: n == 0 -> sent_outcome = memory[n]; accepted_mask = 0; is_refusal_sent = false :: else fi
}

inline count_vote(votes, node, response) {
  if
  :: response == PREPARED -> votes = votes | BIT(n) | BIT(node)
  :: response == COMMITTED -> votes = FOUND_COMMIT
  :: else -> votes = FOUND_ABORT
  fi
}

inline query_process(votes, node) {
#if defined(NO_REMEMBERED_REFUSAL)
  if :: memory[node] == OPEN && node != 2 -> memory[node] = ENDED :: else fi;
#elif !defined(NO_BINDING_REFUSAL)
  if :: memory[node] == OPEN -> memory[node] = ENDED :: else fi;
#endif
  count_vote(votes, node, memory[node])
}

// A caller with an old view reaches the process of a sealed node. A deposed controller responds from
// the sealed log of a node that is RECOVERED or removed by now.
#define QUERY(guard, votes, node) \
  :: d_step { guard && IS_MISSING(votes, node) && CAN_VOTE(node) -> query_process(votes, node) } \
  :: d_step { guard && IS_MISSING(votes, node) && IS_LOG_FINAL(node) -> count_vote(votes, node, durable[node]) } \
  :: d_step { guard && IS_MISSING(votes, node) && status[node] >= RECOVERED -> count_vote(votes, node, final[node]) }

// lookUp, over the coordinator's durable log. It reports nothing for UNKNOWN, as after a truncation.
inline look_up(undecided_outcome) {
  if
  :: durable[0] != PREPARED -> observe(durable[0])
  :: durable[0] == PREPARED && undecided_outcome != PREPARED -> observe(undecided_outcome)
  :: else
  fi
}

active [NODE_COUNT] proctype Node() {
  do
  // A move, a deadlock or a lost connection ends a participant that is not prepared.
  :: d_step { memory[n] == OPEN -> memory[n] = ENDED }
  :: d_step { memory[n] == OPEN && (n == 0 || is_prepare_sent) -> memory[n] = PREPARED; is_prepare_sent = true }
  :: d_step { // a slot becomes durable
       status[n] == LIVE && memory[n] >= PREPARED && memory[n] != FORGOTTEN && durable[n] != memory[n] ->
       durable[n] = (durable[n] == OPEN -> PREPARED : memory[n]); prepared_mask = prepared_mask | BIT(n); check_abort()
     }

  // The replies to PREPARE, and the coordinator's decision.
  :: d_step { n != 0 && memory[0] == PREPARED && memory[n] == ENDED -> is_refusal_sent = true }
  :: d_step { memory[0] == PREPARED && memory[n] >= PREPARED && durable[n] >= PREPARED -> accepted_mask = accepted_mask | BIT(n) }
  :: d_step { n == 0 && memory[0] == PREPARED && is_refusal_sent -> decide(ABORTED) }
  :: d_step { n == 0 && memory[0] == PREPARED && accepted_mask == ALL_NODES -> decide(COMMITTED) }
  :: d_step { n != 0 && memory[n] == PREPARED && sent_outcome != 0 -> decide(sent_outcome) }
#ifdef NO_WAIT_AFTER_PREPARE
  :: d_step { memory[n] == PREPARED -> decide(ABORTED) }
#endif

  // startResolving. The proof is a slot started after the refusal, so it succeeds only on a live node.
  QUERY(CAN_RESOLVE, resolver[n], NEXT)
  QUERY(CAN_RESOLVE, resolver[n], PREVIOUS)
  :: d_step { memory[n] == PREPARED && resolver[n] == FOUND_COMMIT -> decide(COMMITTED) }
#ifdef NO_PROOF_BEFORE_ABORT
  :: d_step { memory[n] == PREPARED && resolver[n] == FOUND_ABORT -> decide(ABORTED) }
#else
  :: d_step { memory[n] == PREPARED && resolver[n] == FOUND_ABORT && status[n] == LIVE -> decide(ABORTED) }
#endif
  :: d_step { memory[n] == COMMITTED && IS_BELOW_WATERMARK -> memory[n] = FORGOTTEN }

  // The active controller.
  :: d_step { status[n] == LIVE -> status[n] = SEALED }
  QUERY(IS_RECOVERING, recovery[n], NEXT)
  QUERY(IS_RECOVERING, recovery[n], PREVIOUS)
  :: d_step {
       status[n] == SEALED && (durable[n] != PREPARED || recovery[n] >= FOUND_COMMIT) ->
       final[n] = (durable[n] == COMMITTED || recovery[n] == FOUND_COMMIT -> COMMITTED : ABORTED);
       status[n] = RECOVERED; recovery[n] = 0; observe(final[n])
     }
#ifdef NO_WATERMARK_FOR_REMOVAL
  :: d_step { status[n] == RECOVERED -> status[n] = REMOVED; final[n] = FORGOTTEN }
#else
  :: d_step { status[n] == RECOVERED && (final[n] == ABORTED || IS_BELOW_WATERMARK) -> status[n] = REMOVED; final[n] = FORGOTTEN }
#endif

  // A second controller takes over. The first continues its recovery, and cannot record the result.
  :: d_step { n == 0 && IS_RECOVERING && !is_deposed -> is_deposed = true; deposed_recovery = recovery[n]; recovery[n] = 0 }
  QUERY(n == 0 && is_deposed, deposed_recovery, NEXT)
  QUERY(n == 0 && is_deposed, deposed_recovery, PREVIOUS)
#ifdef NO_RECORDED_FINAL
  :: d_step { n == 0 && is_deposed && deposed_recovery == FOUND_ABORT && status[n] == RECOVERED -> observe(ABORTED) }
#endif

  // The proxy's lookup. A live coordinator first makes every record so far durable.
#ifdef NO_TRUNCATION_CHECK
  :: d_step { n == 0 && durable[0] >= PREPARED -> observe(ABORTED) } // the slot of the Prepare is deleted
#endif
#ifdef NO_FINISHED_LOOKUP
  :: d_step { n == 0 && status[0] == LIVE && memory[0] == OPEN -> look_up(PREPARED) }
#endif
  :: d_step { n == 0 && status[0] == LIVE && (memory[0] == ENDED || durable[0] >= PREPARED) -> look_up(PREPARED) }
  :: d_step { n == 0 && status[0] == SEALED -> look_up(PREPARED) } // MethodLookupSealed
#ifdef NO_FINAL_IN_LOOKUP
  :: d_step { n == 0 && status[0] == RECOVERED -> look_up(ABORTED) }
#else
  :: d_step { n == 0 && status[0] == RECOVERED -> look_up(final[0]) }
#endif
  od
}
