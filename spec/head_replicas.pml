// Three replicas implement the single head of head.pml. The writer's memory may be copied once, and both copies run on.
// A position in the log is a checksum as in head.pml. Slots are left out: a writer proposes only positions that it has stored.
//
// variant NO_MAJORITY violates log_has_one_history
// variant NO_DURABLE_POSITION violates acknowledged_is_read
// variant NO_AGREEMENT_IN_READ violates log_has_one_history
// variant NO_SEALED_SECONDARIES violates acknowledged_is_replayed
// variant NO_SEALER_CONDITION violates acknowledged_is_replayed
// variant NO_MAJORITY_IN_PROOF violates read_is_fresh

#define START 1
#define COUNT(checksum) ((checksum) >= 8 -> 3 : ((checksum) >= 4 -> 2 : ((checksum) >= 2 -> 1 : 0)))
#define IS_PREFIX(a, b) (COUNT(a) <= COUNT(b) && ((b) >> (COUNT(b) - COUNT(a))) == (a))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

// Assertion names. They stay false, and only label the verifier's message.
bool log_has_one_history, acknowledged_is_read, acknowledged_is_replayed, read_is_fresh;

// A replica holds a proposed position and the durable one before it. Its contents are also its ETag.
#define CONTENTS(position, durable) (16 * (position) + (durable))
#define POSITION(contents) ((contents) / 16)
#define DURABLE(contents) ((contents) % 16)
#define ABSENT 17
byte replica[3] = ABSENT;
bool is_sealed[3];

// For each writer, its last proposal. For each of its replicas, the known contents and those of the PUT in flight, or 0.
byte proposal[2] = ABSENT, known[6] = ABSENT, in_flight[6];
#define KNOWN(index) known[3 * _pid + index]
#define IN_FLIGHT(index) in_flight[3 * _pid + index]
byte durable[2] = START;
bool is_copied;

// History: the longest acknowledged log, the longest that was acknowledged or read, and the sealed one.
byte acknowledged = START, observed = START, sealed_end;

inline observe(position) {
  assert(log_has_one_history || IS_PREFIX(position, observed) || IS_PREFIX(observed, position));
  observed = MAX(observed, position)
}

#ifdef NO_MAJORITY
#define QUORUM 1
#define PROOF_QUORUM 3
#elif defined(NO_MAJORITY_IN_PROOF)
#define QUORUM 2
#define PROOF_QUORUM 1
#else
#define QUORUM 2
#define PROOF_QUORUM 2
#endif

#define IS_IDLE (POSITION(proposal[_pid]) == durable[_pid])
#define HAS_PROPOSAL(index) (KNOWN(index) == proposal[_pid])
#define SEND(index) d_step { !IS_IDLE && !HAS_PROPOSAL(index) && IN_FLIGHT(index) == 0 -> IN_FLIGHT(index) = proposal[_pid] }
// A PUT whose condition fails also counts if the replica has the same contents.
#define APPLY(index) d_step { \
  IN_FLIGHT(index) != 0 && !is_sealed[index] && (replica[index] == KNOWN(index) || replica[index] == IN_FLIGHT(index)) -> \
  replica[index] = IN_FLIGHT(index); KNOWN(index) = IN_FLIGHT(index); IN_FLIGHT(index) = 0 }
// Once false, this stays false, so separate reads prove as much as an atomic one at the time of the first.
#define IS_OWN(index) (!is_sealed[index] && (replica[index] == KNOWN(index) || replica[index] == IN_FLIGHT(index)))

active [2] proctype Writer() {
  _pid == 0 || is_copied;
  do
  :: d_step { IS_IDLE && COUNT(durable[_pid]) < 3 -> proposal[_pid] = CONTENTS(2 * durable[_pid] + _pid, durable[_pid]) }
  // Slots that started before the copy are the same for both writers, which may count them in different updates.
  :: d_step { IS_IDLE && COUNT(durable[_pid]) < 2 -> proposal[_pid] = CONTENTS(4 * durable[_pid] + _pid, durable[_pid]) }
  :: d_step { IS_IDLE && durable[_pid] == START -> proposal[_pid] = CONTENTS(2 * START, START) }
  :: SEND(0) :: SEND(1) :: SEND(2)
  :: APPLY(0) :: APPLY(1) :: APPLY(2)
  :: d_step {
       !IS_IDLE && HAS_PROPOSAL(0) + HAS_PROPOSAL(1) + HAS_PROPOSAL(2) >= QUORUM ->
       durable[_pid] = POSITION(proposal[_pid]);
       observe(durable[_pid]);
       acknowledged = MAX(acknowledged, durable[_pid]);
       assert(acknowledged_is_replayed || sealed_end == 0 || IS_PREFIX(acknowledged, sealed_end))
     }
  :: d_step {
       IS_OWN(0) + IS_OWN(1) + IS_OWN(2) >= PROOF_QUORUM ->
#ifdef NO_SEALED_SECONDARIES
       skip // It violates read_is_fresh too, which would hide its loss.
#else
       assert(read_is_fresh || sealed_end == 0 && IS_PREFIX(acknowledged, POSITION(proposal[_pid])))
#endif
     }
  od
}

active proctype Environment() {
  d_step {
    proposal[1] = proposal[0]; durable[1] = durable[0];
    known[3] = known[0]; known[4] = known[1]; known[5] = known[2];
    in_flight[3] = in_flight[0]; in_flight[4] = in_flight[1]; in_flight[5] = in_flight[2];
    is_copied = true
  }
}

inline resolve_head() {
#ifdef NO_DURABLE_POSITION
  result = START;
#else
  result = MAX(DURABLE(first), MAX(DURABLE(second), DURABLE(third)));
#endif
#ifdef NO_AGREEMENT_IN_READ
  result = MAX(POSITION(first), MAX(POSITION(second), POSITION(third)));
#endif
  result = (first == second || first == third -> MAX(result, POSITION(first)) : result);
  result = (second == third -> MAX(result, POSITION(second)) : result);
  observe(result)
}

// It either reads the head of the live log, or seals it. The writers treat all replicas alike, so one order of reads suffices.
active proctype Controller() {
  byte first, second, third, result, expected;
  if
  :: d_step { expected = acknowledged; first = replica[0] }
     second = replica[1];
     d_step {
       third = replica[2];
       resolve_head();
       assert(acknowledged_is_read || IS_PREFIX(expected, result));
       first = 0; second = 0; third = 0; result = 0; expected = 0
     }
#if !defined(NO_DURABLE_POSITION) && !defined(NO_AGREEMENT_IN_READ)
#ifdef NO_SEALED_SECONDARIES
  :: second = replica[1];
     third = replica[2];
#else
  :: d_step { second = replica[1]; is_sealed[1] = true }
     d_step { third = replica[2]; is_sealed[2] = true }
#endif
#ifdef NO_SEALER_CONDITION
     first = replica[0];
#endif
     d_step {
#ifndef NO_SEALER_CONDITION
       first = replica[0];
#endif
       resolve_head();
       is_sealed[0] = true; sealed_end = result;
       assert(acknowledged_is_replayed || IS_PREFIX(acknowledged, sealed_end));
       first = 0; second = 0; third = 0; result = 0
     }
#endif
  fi
}
