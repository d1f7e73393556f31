// The allocator of one ordered sequence has a second copy: a memory snapshot, taken at any step. Both copies may run, as clones do,
// and the original may stop, as in a revert. They share the log, which accepts a slot only from a copy that has written all earlier
// ones, and the verifier, another node that remembers the digest of the last round. No step reads a clock.
//
// Values are always distinct. They are ordered unless a copy gives up an unreachable verifier while the other can still run.
//
// variant NO_VERIFIER_ROUND violates values_are_distinct
// variant NO_LOCAL_ROUND violates values_are_distinct
// variant NO_OPENING_SLOT violates values_are_distinct
// variant NO_COMMIT_SLOT violates values_are_distinct
// variant NO_DISCARD violates values_are_distinct
// variant NO_REWIND_ROUND violates values_are_distinct
// variant NO_RETURN_SLOT violates values_are_distinct
// variant NO_VERIFIER_RESET violates values_are_ordered

#define RESERVATION_SIZE 2
#define MAX_VALUE 6
#define MAX_SLOT_COUNT 6
#define MAX_ROUND_COUNT 4

// What a copy does with its result: a value for another node, a value for its own transaction, or the rewinding of the counter.
mtype = { REMOTE, LOCAL, REWIND, UNVERIFIED, OPENED, VERIFIED };

typedef Memory {
  bool is_running, is_confirmed, is_in_snapshot;
  byte last, reserved, slot_count, digest, value, bound;
  mtype use, mode
}
Memory memory[2];
#define own memory[_pid]

bool values_are_distinct, values_are_ordered, has_two_faults, has_snapshot, has_snapshot_call_returned, is_released, is_announced;
byte stored, log_length, verifier_digest, round_count, highest_committed, committed_mask;

#define CAN_WRITE (own.is_running && own.slot_count == log_length && log_length < MAX_SLOT_COUNT)
#define NEEDS_ROUND (own.is_running && own.use != 0 && !own.is_confirmed && round_count < MAX_ROUND_COUNT)

#if defined(NO_VERIFIER_ROUND)
#define SKIPS_ROUND (own.mode == VERIFIED)
#elif defined(NO_LOCAL_ROUND)
#define SKIPS_ROUND (own.use == LOCAL)
#elif defined(NO_REWIND_ROUND)
#define SKIPS_ROUND (own.use == REWIND)
#else
#define SKIPS_ROUND (own.use != REMOTE && own.mode == UNVERIFIED)
#endif

inline write_slot() { log_length++; own.slot_count++ }
inline advance_digest() { round_count++; own.digest = round_count; verifier_digest = round_count }
inline clear_result() { own.use = 0; own.value = 0; own.bound = 0; own.is_confirmed = false; own.is_in_snapshot = false }
inline take_value(purpose) { own.last++; own.value = own.last; own.bound = highest_committed; own.use = purpose }

inline commit_value(committed, lower_bound) {
  assert(values_are_distinct || !(committed_mask & (1 << committed)));
#if !defined(NO_VERIFIER_ROUND) && !defined(NO_LOCAL_ROUND) && !defined(NO_OPENING_SLOT) && !defined(NO_COMMIT_SLOT) && !defined(NO_DISCARD) && !defined(NO_REWIND_ROUND)
  assert(values_are_ordered || has_two_faults || committed > lower_bound);
#endif
  committed_mask = committed_mask | (1 << committed);
  highest_committed = (committed > highest_committed -> committed : highest_committed)
}

active [2] proctype Allocator() {
  do
  :: d_step { CAN_WRITE && own.use == 0 && stored + RESERVATION_SIZE <= MAX_VALUE ->
       write_slot(); own.last = (own.reserved == stored -> own.last : stored); stored = stored + RESERVATION_SIZE; own.reserved = stored
     }
  :: d_step { own.is_running && own.use == 0 && own.last < own.reserved -> take_value(REMOTE) }
  :: d_step { own.is_running && own.use == 0 && own.last < own.reserved -> take_value(LOCAL) }
  :: d_step { own.is_running && own.use == 0 && own.last < own.reserved -> own.use = REWIND; own.value = own.last; own.last = 0; own.reserved = 0 }

  :: d_step { NEEDS_ROUND && SKIPS_ROUND -> own.is_confirmed = true }
  :: d_step { NEEDS_ROUND && own.use == REMOTE && own.mode == UNVERIFIED -> advance_digest(); own.mode = OPENED }
  :: d_step { CAN_WRITE && own.mode == OPENED ->
#ifndef NO_OPENING_SLOT
       write_slot();
#endif
       own.mode = VERIFIED; own.is_confirmed = true
     }
  :: d_step { NEEDS_ROUND && own.mode == VERIFIED && verifier_digest == own.digest -> advance_digest(); own.is_confirmed = true }
  :: d_step { NEEDS_ROUND && own.mode != UNVERIFIED -> // the round times out, or the verifier has been reset
       has_two_faults = has_two_faults || memory[1 - _pid].is_running;
       clear_result(); own.mode = UNVERIFIED; own.digest = 0;
#ifndef NO_DISCARD
       own.last = 0; own.reserved = 0
#endif
     }

  :: d_step { own.is_running && own.is_confirmed && own.use == REMOTE ->
       if // a call that the snapshot contains has only one reply
       :: own.is_in_snapshot && has_snapshot_call_returned
       :: else -> commit_value(own.value, own.bound)
       fi;
       has_snapshot_call_returned = has_snapshot_call_returned || own.is_in_snapshot; clear_result()
     }
  :: d_step { CAN_WRITE && own.is_confirmed && own.use == LOCAL ->
#ifndef NO_COMMIT_SLOT
       write_slot();
#endif
       commit_value(own.value, own.bound); clear_result()
     }
  :: d_step { CAN_WRITE && own.is_confirmed && own.use == LOCAL -> // the statement returns the value unused
#ifndef NO_RETURN_SLOT
       write_slot();
#endif
       own.last--; clear_result()
     }
  :: d_step { CAN_WRITE && own.is_confirmed && own.use == REWIND -> write_slot(); stored = own.value; clear_result() }
  :: d_step { CAN_WRITE -> write_slot(); is_released = true; own.is_running = false }
  :: d_step { own.is_running -> own.is_running = false } // a revert, or the exit after a verifier has reported another digest
  od
}

active proctype Cluster() {
  d_step { memory[0].is_running = true; memory[0].mode = UNVERIFIED };
  do
  :: d_step { !has_snapshot && memory[0].is_running ->
       has_snapshot = true; memory[0].is_in_snapshot = memory[0].use != 0; memory[1].is_in_snapshot = memory[0].use != 0;
       memory[1].is_running = true; memory[1].is_confirmed = memory[0].is_confirmed; memory[1].use = memory[0].use; memory[1].mode = memory[0].mode;
       memory[1].last = memory[0].last; memory[1].reserved = memory[0].reserved; memory[1].slot_count = memory[0].slot_count;
       memory[1].digest = memory[0].digest; memory[1].value = memory[0].value; memory[1].bound = memory[0].bound
     }
  :: d_step { is_released && !is_announced -> // a successor announces itself, and commits a value
       is_announced = true;
#ifndef NO_VERIFIER_RESET
       verifier_digest = 0;
#endif
       stored++; commit_value(stored, highest_committed)
     }
  od
}
