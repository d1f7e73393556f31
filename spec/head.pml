// The head of one node's log. The writer's memory may be copied once, and both copies run on, which includes a machine that
// is reverted to a snapshot. In a run without a copy, storage may instead lose any slots, or the last update of the head.
// No actor has a clock. seal.pml covers the search for the lowest seal, and two controllers.
//
// variant NO_HEAD_WITH_REVERT violates acknowledged_is_replayed
// variant NO_HEAD_WITH_LOSS violates acknowledged_is_replayed
// variant NO_HEAD_CONDITION violates acknowledged_is_replayed
// variant NO_SLOT_BEFORE_HEAD violates reported_loss_is_real
// variant NO_SEALED_HEAD violates acknowledged_is_replayed
// variant NO_SEALER_CONDITION violates acknowledged_is_replayed
// variant NO_SLOTS_BEYOND_HEAD violates acknowledged_is_replayed
// variant NO_CHAIN_AT_END violates log_has_one_history
// variant NO_CHAIN_IN_READ violates log_has_one_history
// variant NO_SEAL_CHECK_IN_READ violates read_is_fresh
// variant NO_OWN_HEAD_IN_READ violates read_is_fresh

#define SLOT_COUNT 3
#define WINDOW 2

// A slot's checksum is that of its predecessor, followed by one bit for its writer. The empty log has START.
#define EMPTY 0
#define START 1
#define SEAL 255
#define PREVIOUS(checksum) ((checksum) >> 1)
#define COUNT(checksum) ((checksum) >= 8 -> 3 : ((checksum) >= 4 -> 2 : ((checksum) >= 2 -> 1 : 0)))
#define PREFIX(checksum, count) ((checksum) >> (COUNT(checksum) - (count)))
#define IS_PREFIX(a, b) (COUNT(a) <= COUNT(b) && PREFIX(b, COUNT(a)) == (a))
#define IS_DATA(contents) ((contents) != EMPTY && (contents) != SEAL)

#if defined(NO_HEAD_WITH_REVERT) || defined(NO_HEAD_WITH_LOSS)
#define NO_HEAD
#endif

// These variants violate read_is_fresh too, which would hide their loss.
#if defined(NO_HEAD_CONDITION) || defined(NO_SEALED_HEAD)
#define IS_HEAD_BROKEN true
#else
#define IS_HEAD_BROKEN false
#endif

// Assertion names. They stay false, and only label the verifier's message.
bool acknowledged_is_replayed, reported_loss_is_real, log_has_one_history, read_is_fresh;

byte object[2 * SLOT_COUNT];
#define PRIMARY(index) object[2 * (index)]
#define SPARE(index) object[2 * (index) + 1]
#define HAS_DATA(index) (IS_DATA(PRIMARY(index)) || IS_DATA(SPARE(index)))
#define FIRST_DATA(index) (IS_DATA(PRIMARY(index)) -> PRIMARY(index) : SPARE(index))

// The contents of the head are also its ETag.
byte head = START, previous_head = START;
bool is_head_sealed;

// The checksums of the last slot that a writer has started, knows to be stored with all before it, and has acknowledged.
byte started[2] = START, stored[2] = START, durable[2] = START;
bool is_copied, has_lost_slot, has_lost_head;

// The cluster state: the checksum of the last slot in the recorded checkpoint, and whether that is frozen.
byte checkpoint = START;
bool is_sealing;

// History: the longest acknowledged log, and the replayed one.
byte acknowledged = START, replayed;

inline acknowledge(checksum) {
  durable[_pid] = checksum;
  assert(acknowledged_is_replayed || IS_PREFIX(checksum, acknowledged) || IS_PREFIX(acknowledged, checksum));
  acknowledged = (checksum > acknowledged -> checksum : acknowledged);
  assert(acknowledged_is_replayed || replayed == EMPTY || IS_PREFIX(acknowledged, replayed))
}

// A PUT can take effect at any time after its slot has started, also after the object is deleted.
#define CAN_CREATE(name) ((name) / 2 < COUNT(started[_pid]) && object[name] == EMPTY)
#define CREATE(name) d_step { CAN_CREATE(name) -> object[name] = PREFIX(started[_pid], (name) / 2 + 1) }
#define NEXT_STORED PREFIX(started[_pid], COUNT(stored[_pid]) + 1)

#ifdef NO_SLOT_BEFORE_HEAD
#define NEXT_HEAD started[_pid]
#else
#define NEXT_HEAD stored[_pid]
#endif

#if defined(NO_HEAD) || defined(NO_HEAD_CONDITION)
#define IS_HEAD_CURRENT true
#else
#define IS_HEAD_CURRENT (head == durable[_pid] && !is_head_sealed)
#endif

#ifdef NO_SEAL_CHECK_IN_READ
#define PROVES_FRESHNESS (head == durable[_pid] || head == stored[_pid])
#elif defined(NO_OWN_HEAD_IN_READ)
#define PROVES_FRESHNESS (!is_head_sealed)
#else
#define PROVES_FRESHNESS (!is_head_sealed && (head == durable[_pid] || head == stored[_pid]))
#endif

active [2] proctype Writer() {
  _pid == 0 || is_copied;
  do
  :: d_step {
       COUNT(started[_pid]) < SLOT_COUNT && COUNT(started[_pid]) - COUNT(durable[_pid]) < WINDOW ->
       started[_pid] = 2 * started[_pid] + _pid
     }
  :: CREATE(0) :: CREATE(1) :: CREATE(2) :: CREATE(3) :: CREATE(4) :: CREATE(5)
  :: d_step {
       stored[_pid] != started[_pid] && (PRIMARY(COUNT(stored[_pid])) == NEXT_STORED || SPARE(COUNT(stored[_pid])) == NEXT_STORED) ->
       stored[_pid] = NEXT_STORED
     }
#ifdef NO_HEAD
  :: d_step { stored[_pid] != durable[_pid] -> acknowledge(stored[_pid]) }
#else
  // A read of the head. No successor has started, and the writer has every acknowledged slot. That held at any earlier arrival too.
  :: d_step { PROVES_FRESHNESS -> assert(read_is_fresh || IS_HEAD_BROKEN || replayed == EMPTY && IS_PREFIX(acknowledged, started[_pid])) }
  :: d_step { NEXT_HEAD != durable[_pid] && NEXT_HEAD != head && IS_HEAD_CURRENT -> previous_head = head; head = NEXT_HEAD; acknowledge(stored[_pid]) }
#endif
  od
}

#define HAS_FAULT (is_copied || has_lost_slot || has_lost_head)
#define TRUNCATED_COUNT (replayed == EMPTY -> COUNT(checkpoint) : COUNT(replayed))
#define COLLECT(name) d_step { (name) / 2 < TRUNCATED_COUNT && IS_DATA(object[name]) -> object[name] = EMPTY }
#define LOSE(index) d_step { !is_copied && !has_lost_head && HAS_DATA(index) -> PRIMARY(index) = EMPTY; SPARE(index) = EMPTY; has_lost_slot = true }

active proctype Environment() {
  do
#ifndef NO_HEAD_WITH_LOSS
  :: d_step { !HAS_FAULT -> started[1] = started[0]; stored[1] = stored[0]; durable[1] = durable[0]; is_copied = true }
#endif
#ifndef NO_HEAD_WITH_REVERT
  :: LOSE(0) :: LOSE(1) :: LOSE(2)
  :: d_step { !HAS_FAULT && !is_head_sealed -> head = previous_head; has_lost_head = true }
#endif
  :: d_step { !is_sealing && checkpoint != acknowledged -> checkpoint = acknowledged }
  :: COLLECT(0) :: COLLECT(1) :: COLLECT(2) :: COLLECT(3) :: COLLECT(4) :: COLLECT(5)
  od
}

#if defined(NO_HEAD) || defined(NO_CHAIN_AT_END)
#define FOLLOWS(contents) IS_DATA(contents)
#else
#define FOLLOWS(contents) (IS_DATA(contents) && PREVIOUS(contents) == last)
#endif

active proctype Sealer() {
  byte seal_index, read_head, last, index, expected;
  d_step { is_sealing = true; seal_index = COUNT(checkpoint) }
  read_head = head;
  do
  :: seal_index == SLOT_COUNT -> break
  :: seal_index < SLOT_COUNT ->
     PRIMARY(seal_index) = (PRIMARY(seal_index) == EMPTY -> SEAL : PRIMARY(seal_index));
     atomic {
       SPARE(seal_index) = (SPARE(seal_index) == EMPTY -> SEAL : SPARE(seal_index));
       if :: HAS_DATA(seal_index) -> seal_index++ :: else -> break fi
     }
  od;

find_end:
  if :: COUNT(read_head) > seal_index -> goto report_loss :: else fi;
  last = (read_head < checkpoint -> checkpoint : read_head);
#ifndef NO_SLOTS_BEYOND_HEAD
  do
  :: d_step { COUNT(last) < seal_index && FOLLOWS(PRIMARY(COUNT(last))) -> assert(log_has_one_history || PREVIOUS(PRIMARY(COUNT(last))) == last); last = PRIMARY(COUNT(last)) }
  :: d_step { COUNT(last) < seal_index && !FOLLOWS(PRIMARY(COUNT(last))) && FOLLOWS(SPARE(COUNT(last))) -> last = SPARE(COUNT(last)) }
  :: COUNT(last) >= seal_index || !FOLLOWS(PRIMARY(COUNT(last))) && !FOLLOWS(SPARE(COUNT(last))) -> break
  od;
#endif
  atomic {
#ifndef NO_SEALER_CONDITION
    if :: head != read_head -> read_head = head; goto find_end :: else fi;
#endif
#ifndef NO_SEALED_HEAD
    is_head_sealed = true;
#endif
    expected = last; index = COUNT(last)
  }

  // Replay. Of two versions of a slot, it takes the one that its successor names.
  do
  :: index > COUNT(checkpoint) && !HAS_DATA(index - 1) -> goto report_loss
  :: d_step {
       index > COUNT(checkpoint) && HAS_DATA(index - 1) -> index--;
#ifdef NO_CHAIN_IN_READ
       assert(log_has_one_history || FIRST_DATA(index) == expected);
#elif !defined(NO_HEAD)
       assert(log_has_one_history || PRIMARY(index) == expected || SPARE(index) == expected);
#endif
       expected = PREVIOUS(expected)
     }
  :: d_step { index == COUNT(checkpoint) && replayed == EMPTY -> replayed = last; assert(acknowledged_is_replayed || IS_PREFIX(acknowledged, replayed)) }
  od;

report_loss:
  assert(reported_loss_is_real || has_lost_slot)
}
