// A node writes records, slots and checkpoints while no controller records them. A recovery then starts from any stored
// checkpoint, whose replay slot it does not know, and finds that slot by a binary search over the slots' clocks. It does so
// twice: up to a slot that is known to be durable, and up to the end of the log. seal.pml covers how that end is found.
//
// variant NO_STAMP_FILTER violates records_apply_once
// variant SKIP_LATER_CLOCK violates records_apply_once
// variant NO_ORDERED_CLOCK violates records_apply_once
// variant NO_DURABLE_CHECKPOINT violates records_apply_once

#define SLOT_COUNT 4
#define RECORD_COUNT 3
#define CHECKPOINT_COUNT 2
#define LEASE 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))

// Assertion names. They stay false, and only label the verifier's message.
bool records_apply_once, floor_covers_leases;

// The log. A checkpoint holds the records up to its timestamp. The recorded one is empty, and has replay slot 0.
byte clock, record_count, closed_count, durable_count;
byte stamp[RECORD_COUNT], slot_of[RECORD_COUNT], slot_clock[SLOT_COUNT];
byte flush_count, flushing_timestamp, checkpoint_timestamp;

// The recovery.
byte next_slot, low_end, middle, index, replay_floor, apply_count[RECORD_COUNT];

#ifdef NO_DURABLE_CHECKPOINT
#define CAN_STORE_CHECKPOINT true
#else
#define CAN_STORE_CHECKPOINT (durable_count > 0 && slot_clock[durable_count - 1] >= flushing_timestamp)
#endif

#ifdef SKIP_LATER_CLOCK
#define IS_CHECKPOINTED(slot) (slot == 0 || slot_clock[slot - 1] <= checkpoint_timestamp)
#else
#define IS_CHECKPOINTED(slot) (slot_clock[slot] <= checkpoint_timestamp)
#endif

#ifdef NO_STAMP_FILTER
#define IS_APPLIED(record) true
#else
#define IS_APPLIED(record) (stamp[record] > checkpoint_timestamp)
#endif

inline replay_slots(end) {
  low_end = end;
  do
  :: next_slot < low_end ->
    middle = (next_slot + low_end) / 2;
    if
    :: IS_CHECKPOINTED(middle) -> next_slot = middle + 1
    :: else -> low_end = middle
    fi
  :: else -> break
  od;
  for (index : 0 .. RECORD_COUNT - 1) {
    apply_count[index] = apply_count[index] + (index < record_count && slot_of[index] >= next_slot && slot_of[index] < end && IS_APPLIED(index))
  }
  replay_floor = (next_slot < end -> MAX(replay_floor, slot_clock[end - 1] + LEASE) : replay_floor);
  next_slot = end
}

active proctype node_then_recovery() {
  byte prefix_end, end_slot;
  do
  :: atomic { record_count < RECORD_COUNT && closed_count < SLOT_COUNT ->
      clock++; stamp[record_count] = clock; slot_of[record_count] = closed_count; record_count++ }
  :: atomic { closed_count < SLOT_COUNT -> clock++; slot_clock[closed_count] = clock; closed_count++ }
#ifdef NO_ORDERED_CLOCK
  // The slot's clock was read before its last record was added.
  :: atomic { closed_count < SLOT_COUNT && clock > 0 -> slot_clock[closed_count] = clock - 1; closed_count++ }
#endif
  :: atomic { durable_count < closed_count -> durable_count++ }
  :: atomic { flushing_timestamp == 0 && flush_count < CHECKPOINT_COUNT -> clock++; flushing_timestamp = clock; flush_count++ }
  // The recovery's search may find this checkpoint, or stop at an earlier one.
  :: atomic { flushing_timestamp > 0 && CAN_STORE_CHECKPOINT -> checkpoint_timestamp = flushing_timestamp; flushing_timestamp = 0 }
  :: atomic { flushing_timestamp > 0 && CAN_STORE_CHECKPOINT -> flushing_timestamp = 0 }
  :: break
  od;

  atomic {
    select (prefix_end : 0 .. durable_count);
    select (end_slot : durable_count .. closed_count);
    replay_floor = checkpoint_timestamp + LEASE;
    for (index : 0 .. RECORD_COUNT - 1) {
      apply_count[index] = (index < record_count && stamp[index] <= checkpoint_timestamp)
    }
    replay_slots(prefix_end);
    replay_slots(end_slot);
    for (index : 0 .. RECORD_COUNT - 1) {
      assert(records_apply_once || apply_count[index] == (index < record_count && slot_of[index] < end_slot))
    }
    assert(floor_covers_leases || end_slot == 0 || replay_floor >= slot_clock[end_slot - 1] + LEASE)
  }
}
