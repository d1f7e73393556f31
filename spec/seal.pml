// One node's pipelined log, its checkpoints and truncation, the slot collector, and two controllers
// that seal and replay it. A slot has two names, and holds data if either does.
// Every actor may pause for any time between two steps.
//
// variant NO_CONDITIONAL_PUT violates acknowledged_is_replayed
// variant NO_PREFIX_DURABILITY violates acknowledged_is_replayed
// variant NO_SEAL violates acknowledged_is_replayed
// variant NO_SPARE_SEAL violates acknowledged_is_replayed
// variant NO_SPARE_READ violates log_is_readable
// variant NO_COMPLETE_PROBE violates log_is_readable
// variant NO_DURABLE_SKIP violates log_is_readable
// variant NO_PROBE_FROM_TRUNCATION violates acknowledged_is_replayed
// variant NO_FROZEN_TRUNCATION violates acknowledged_is_replayed
// variant NO_RECORDED_TRUNCATION violates log_is_readable
// variant NO_DURABLE_CHECKPOINT violates checkpoint_is_in_log
// variant NO_PERMANENT_SEAL violates acknowledged_is_replayed
// variant NO_COMPARE_AND_SWAP violates acknowledged_is_replayed
// variant NO_MISSING_SLOT_ERROR violates acknowledged_is_replayed

#define WRITE_COUNT 4
// Only this slot uses its spare name, which keeps the model small. The two names of any other are sealed in one step.
#define HEDGED_SLOT 1
#define WINDOW 2
#define PROBE_WIDTH 2
#define SLOT_COUNT (WRITE_COUNT + PROBE_WIDTH)
#define NONE 255

#define EMPTY 0
#define DATA 1
#define SEAL 2

#define SERVING 0
#define SEALING 1
#define SEALED 2
#define RECOVERED 3

#define BIT(index) (1 << (index))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

// Assertion names. They stay false, and only label the verifier's message.
bool acknowledged_is_replayed, log_is_readable, checkpoint_is_in_log;

byte object[2 * SLOT_COUNT], header_durable_count[WRITE_COUNT];

#define PRIMARY(index) object[2 * (index)]
#define SPARE(index) object[2 * (index) + 1]
#define HAS_DATA(index) (PRIMARY(index) == DATA || SPARE(index) == DATA)

// The writer. stored_mask holds the slots in flight whose PUT is known to have succeeded.
byte started_count, durable_count, stored_mask, written_checkpoint;

typedef NodeEntry { byte state; byte checkpoint; byte truncated_slot; byte end_slot }
NodeEntry cluster;

// The masks have a bit for each object of the probe.
// is_current stands for the ETag of view. cursor is the first slot of the probe, or the next to replay.
typedef Controller { NodeEntry view; bool is_current; bool is_active; byte cursor; byte probed_mask; byte seal_mask }
Controller controller[2];

// History: one past the highest acknowledged slot, and the shortest log that any replay returned.
byte acknowledged_count, replayed_count = NONE;

#define c (_pid - 2 - WRITE_COUNT)
#define C controller[c]

#ifdef NO_COMPARE_AND_SWAP
#define CAN_UPDATE (C.is_active)
#else
#define CAN_UPDATE (C.is_current)
#endif

#ifdef NO_FROZEN_TRUNCATION
#define CAN_TRUNCATE (C.view.state <= SEALING)
#else
#define CAN_TRUNCATE (C.view.state == SERVING)
#endif

#ifdef NO_SPARE_SEAL
#define IS_SEALED(offset) (C.seal_mask & BIT(2 * (offset)))
#else
#define IS_SEALED(offset) (((C.seal_mask >> 2 * (offset)) & 3) == 3)
#endif
#define HAS_END (IS_SEALED(0) || IS_SEALED(1))

#ifdef NO_COMPLETE_PROBE
#define IS_PROBE_DONE (HAS_END || C.probed_mask == BIT(2 * PROBE_WIDTH) - 1)
#else
#define IS_PROBE_DONE (C.probed_mask == BIT(2 * PROBE_WIDTH) - 1)
#endif

#ifdef NO_SPARE_READ
#define IS_READ(index) (PRIMARY(index) == DATA)
#else
#define IS_READ(index) HAS_DATA(index)
#endif

inline copy_entry(target, source) {
  target.state = source.state; target.checkpoint = source.checkpoint;
  target.truncated_slot = source.truncated_slot; target.end_slot = source.end_slot
}

inline update_cluster() { copy_entry(cluster, C.view); controller[1 - c].is_current = false }

inline check_history() { assert(acknowledged_is_replayed || acknowledged_count <= replayed_count) }

// The lowest slot that Seal may start from. A heartbeat's durable_slot can be arbitrarily old.
inline start_probe() {
#ifdef NO_PROBE_FROM_TRUNCATION
  C.cursor = 0;
#else
  C.cursor = C.view.truncated_slot;
#endif
  C.probed_mask = 0; C.seal_mask = 0
}

#define PROBED(offset) object[2 * C.cursor + (offset)]

inline probe_object(offset) {
#ifdef NO_SEAL
  if :: PROBED(offset) == EMPTY -> C.seal_mask = C.seal_mask | BIT(offset) :: else fi;
#else
  if :: PROBED(offset) == EMPTY -> PROBED(offset) = SEAL :: else fi;
  if :: PROBED(offset) == SEAL -> C.seal_mask = C.seal_mask | BIT(offset) :: else fi;
#endif
  C.probed_mask = C.probed_mask | BIT(offset)
}

inline probe_primary(slot_offset) {
  probe_object(2 * slot_offset);
  if :: C.cursor + slot_offset != HEDGED_SLOT -> probe_object(2 * slot_offset + 1) :: else fi
}

active proctype Writer() {
  do
  :: d_step { started_count < WRITE_COUNT && started_count - durable_count < WINDOW -> header_durable_count[started_count] = durable_count; started_count++ }
  :: d_step {
       stored_mask & BIT(durable_count) ->
       stored_mask = stored_mask & ~BIT(durable_count); durable_count++;
       acknowledged_count = MAX(acknowledged_count, durable_count); check_history()
     }
#ifdef NO_DURABLE_CHECKPOINT
  :: d_step { written_checkpoint < started_count -> written_checkpoint = started_count }
#else
  :: d_step { written_checkpoint < durable_count -> written_checkpoint = durable_count }
#endif
  od
}

// The requests for one object. A PUT can take effect at any later time, also after the object is deleted.
active [WRITE_COUNT + 1] proctype ObjectRequests() {
#define name (_pid > WRITE_COUNT -> 2 * HEDGED_SLOT + 1 : 2 * (_pid - 1))
#define index (name / 2)
  do
#ifdef NO_CONDITIONAL_PUT
  :: d_step { index < started_count && object[name] != DATA -> object[name] = DATA }
#else
  :: d_step { index < started_count && object[name] == EMPTY -> object[name] = DATA }
#endif
  :: d_step { // the reply, or the read-back after a lost reply
       index >= durable_count && object[name] == DATA -> stored_mask = stored_mask | BIT(index);
#ifdef NO_PREFIX_DURABILITY
       acknowledged_count = MAX(acknowledged_count, index + 1); check_history()
#endif
     }
  // The collector. truncated_slot only rises, so this includes a collector with an old view.
#ifdef NO_RECORDED_TRUNCATION
  :: d_step { index < written_checkpoint && cluster.state == SEALED && object[name] == DATA -> object[name] = EMPTY }
#endif
#ifdef NO_PERMANENT_SEAL
  :: d_step { cluster.state == RECOVERED && object[name] == SEAL -> object[name] = EMPTY }
#endif
  :: d_step { index < cluster.truncated_slot && object[name] == DATA -> object[name] = EMPTY }
  od
#undef index
#undef name
}

active [2] proctype Controllers() {
  do
  :: d_step { // election: each controller starts once, the second at any time
       !C.is_active && (c == 0 || controller[0].is_active) ->
       copy_entry(C.view, cluster); C.is_active = true; C.is_current = true; controller[1 - c].is_current = false;
       if :: C.view.state == SEALED -> C.cursor = C.view.checkpoint :: else -> start_probe() fi
     }
  :: d_step {
       CAN_UPDATE && CAN_TRUNCATE && written_checkpoint > C.view.checkpoint ->
       C.view.checkpoint = written_checkpoint; update_cluster()
     }
  :: d_step {
       CAN_UPDATE && CAN_TRUNCATE && C.view.truncated_slot < C.view.checkpoint ->
       C.view.truncated_slot = C.view.checkpoint; update_cluster()
     }
  :: d_step { CAN_UPDATE && C.view.state == SERVING -> C.view.state = SEALING; update_cluster(); start_probe() }
  :: d_step { C.view.state == SEALING && !(C.probed_mask & 1) -> probe_primary(0) }
  :: d_step { C.view.state == SEALING && !(C.probed_mask & 2) && C.cursor == HEDGED_SLOT -> probe_object(1) }
  :: d_step { C.view.state == SEALING && !(C.probed_mask & 4) -> probe_primary(1) }
  :: d_step { C.view.state == SEALING && !(C.probed_mask & 8) && C.cursor + 1 == HEDGED_SLOT -> probe_object(3) }
  // A spread probe. Its seal is no end of the log, and its data allow a skip only to the DurableCount in the header.
#define CAN_SPREAD (C.view.state == SEALING && C.probed_mask == 0 && C.cursor + PROBE_WIDTH < WRITE_COUNT)
  :: d_step { CAN_SPREAD && PRIMARY(C.cursor + PROBE_WIDTH) == EMPTY -> PRIMARY(C.cursor + PROBE_WIDTH) = SEAL; SPARE(C.cursor + PROBE_WIDTH) = SEAL }
#ifdef NO_DURABLE_SKIP
  :: d_step { CAN_SPREAD && HAS_DATA(C.cursor + PROBE_WIDTH) -> C.cursor = C.cursor + PROBE_WIDTH }
#else
  :: d_step { CAN_SPREAD && HAS_DATA(C.cursor + PROBE_WIDTH) -> C.cursor = header_durable_count[C.cursor + PROBE_WIDTH] }
#endif
  :: d_step { C.view.state == SEALING && IS_PROBE_DONE && !HAS_END -> C.cursor = C.cursor + PROBE_WIDTH; C.probed_mask = 0; C.seal_mask = 0 }
  :: d_step {
       CAN_UPDATE && C.view.state == SEALING && IS_PROBE_DONE && HAS_END ->
       C.view.state = SEALED; C.view.end_slot = C.cursor + (IS_SEALED(0) -> 0 : 1); update_cluster();
       assert(acknowledged_is_replayed || acknowledged_count <= C.view.end_slot);
       assert(checkpoint_is_in_log || C.view.checkpoint <= C.view.end_slot);
       C.cursor = C.view.checkpoint; C.probed_mask = 0; C.seal_mask = 0
     }
  :: d_step { // replay; a deposed controller responds to vote queries from its result too
       C.view.state == SEALED && C.cursor < C.view.end_slot ->
       if
       :: IS_READ(C.cursor) -> C.cursor++
       :: else ->
          assert(log_is_readable || !C.is_current);
#ifdef NO_MISSING_SLOT_ERROR
          replayed_count = MIN(replayed_count, C.cursor); check_history();
#endif
          C.cursor = NONE
       fi
     }
  :: d_step {
       C.view.state == SEALED && C.cursor == C.view.end_slot ->
       replayed_count = MIN(replayed_count, C.cursor); check_history();
       if :: CAN_UPDATE -> C.view.state = RECOVERED; update_cluster() :: else fi;
       C.cursor = NONE
     }
  :: d_step {
       CAN_UPDATE && C.view.state == RECOVERED && C.view.truncated_slot < C.view.end_slot ->
       C.view.truncated_slot = C.view.end_slot; update_cluster()
     }
  od
}
