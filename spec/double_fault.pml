// One position of the ring under two faults, of which at least one breaks the store's contract: an undone write of an entry,
// a skipped condition, or a clone of the writer. ring.pml covers single faults. Recovery cannot be complete here, so the
// assertions state when an omitted slot is reported: by a recovery that stops, or by an alarm after it.
//
// The count of stored slots reaches the controller at any time after the acknowledgement, or never. It has no checksum. The
// header of a later slot names the stored version. The controller forgets the count when it restarts. The head keeps it, once
// the writer has outlived the acknowledgement by one background update, or a seal has stopped.
//
// variant NO_COUNT_AFTER_SEAL violates counted_slot_stops_recovery
// variant NO_HEAD_UPDATES violates lasting_count_stops_recovery
// variant NO_HEAD_AT_STOP violates lasting_count_stops_recovery
// variant NO_LATE_COUNT violates omission_is_reported
// variant NO_CONTEST_CHECK violates counted_version_is_replayed
// variant NO_CONTEST_CHECK_IN_REPLAY violates counted_version_is_replayed
// variant NO_HISTORY_CHECK violates named_version_is_replayed
// variant EVERY_CONTEST_STOPS violates single_fault_is_tolerated
//
// What no rule can report:
// variant WITHOUT_ANY_COUNT violates omission_is_reported
// variant CLONE_WITH_MAJORITY violates counted_version_is_replayed

#define NONE 0
#define SEALED 4
#define VERSION(contents) ((contents) & 3)
#define HAS_TWO_BITS(bits) (((bits) & ((bits) - 1)) != 0)

// Assertion names. They stay false, and only label the verifier's message.
bool counted_slot_stops_recovery, lasting_count_stops_recovery;
bool omission_is_reported, counted_version_is_replayed, named_version_is_replayed, single_fault_is_tolerated;

// held[version] has a bit for each entry that has held that version. The original writes version 1, and its clone 2.
byte entry[3], held[3], fault_count;
bool is_cloned;
// acknowledged is the first version that two entries have held, and named the one in a later header.
byte acknowledged, named;
bool is_counted, is_in_head;
// is_count_lasting is set once the writer has had the time for an update of the head, or the count has stopped a seal.
bool is_count_lasting;

inline put_entry(version, replica) {
  entry[replica] = version; held[version] = held[version] | 1 << replica;
  acknowledged = (acknowledged == NONE && HAS_TWO_BITS(held[version]) -> version : acknowledged)
}

active proctype Environment() {
  byte replica;
  do
  :: replica = (replica + 1) % 3
  :: d_step { entry[replica] == NONE -> put_entry(1, replica) }
  :: d_step { entry[replica] == NONE && is_cloned -> put_entry(2, replica) }
  :: d_step { fault_count < 2 && !is_cloned -> fault_count++; is_cloned = true }
  :: d_step { fault_count < 2 -> fault_count++; entry[replica] = NONE }
  :: d_step { fault_count < 2 -> fault_count++; put_entry(1, replica) }
  :: d_step { acknowledged != NONE -> is_counted = true }
  :: is_counted = false
#ifdef NO_HEAD_UPDATES
  :: d_step { acknowledged != NONE -> is_count_lasting = true }
#else
  :: d_step { acknowledged != NONE -> is_count_lasting = true; is_in_head = true }
#endif
  :: named = acknowledged
  od
}

#define COPIES(version) ((VERSION(seen[0]) == (version)) + (VERSION(seen[1]) == (version)) + (VERSION(seen[2]) == (version)))
#define MAJORITY (COPIES(1) >= 2 -> 1 : (COPIES(2) >= 2 -> 2 : NONE))
#define FIRST_COPY (VERSION(seen[0]) != NONE -> VERSION(seen[0]) : (VERSION(seen[1]) != NONE -> VERSION(seen[1]) : VERSION(seen[2])))
#define CHOSEN (MAJORITY != NONE -> MAJORITY : FIRST_COPY)
#define IS_CONTESTED (COPIES(1) == 1 && COPIES(2) == 1)
#define IS_SEALED ((seen[0] & seen[1] & seen[2]) >= SEALED)

#if defined(NO_CONTEST_CHECK)
#define STOPS_SEAL false
#elif defined(EVERY_CONTEST_STOPS)
#define STOPS_SEAL IS_CONTESTED
#else
#define STOPS_SEAL (IS_CONTESTED && was_counted)
#endif
#ifdef CLONE_WITH_MAJORITY
#define IS_EXCUSED false
#else
#define IS_EXCUSED HAS_TWO_BITS(held[3 - acknowledged])
#endif

inline read_entries() { seen[0] = entry[0]; seen[1] = entry[1]; seen[2] = entry[2] }

active proctype Controller() {
  byte seen[3], replica, chosen, seen_name;
  bool was_counted, was_count_lasting, has_alarm;
start:
  atomic { was_counted = is_counted || is_in_head; was_count_lasting = is_count_lasting }

scan:
  seen_name = named;
  read_entries();
  if :: STOPS_SEAL -> goto stop :: else -> chosen = CHOSEN fi;
  replica = 0;
  do
  :: replica == 3 || MAJORITY != NONE -> replica = 0; break
  :: replica < 3 && MAJORITY == NONE && seen[replica] >= SEALED -> replica++
  :: atomic {
       replica < 3 && MAJORITY == NONE && seen[replica] < SEALED ->
       if
       :: entry[replica] == seen[replica]
       :: entry[replica] != seen[replica] && fault_count < 2 -> fault_count++
       :: entry[replica] != seen[replica] -> goto scan
       fi;
       entry[replica] = SEALED | (seen[replica] == NONE -> chosen : seen[replica]); replica++
     }
  od;
#ifndef NO_HISTORY_CHECK
  if :: seen_name != NONE && seen_name != chosen -> goto stop :: else fi;
#endif
  assert(named_version_is_replayed || seen_name == NONE || seen_name == chosen);

  // The cluster state records the end.
  atomic {
#ifdef NO_COUNT_AFTER_SEAL
    if :: chosen == NONE && was_counted -> goto stop_at_count :: else fi;
#else
    if :: chosen == NONE && (was_counted || is_counted) -> goto stop_at_count :: else fi;
#endif
    assert(lasting_count_stops_recovery || chosen != NONE || !was_count_lasting);
    assert(counted_slot_stops_recovery || chosen != NONE || !is_counted)
  }

  // The replay reads the position again, unless the log ends there.
  if
  :: chosen != NONE ->
     read_entries();
#ifndef NO_CONTEST_CHECK_IN_REPLAY
     if :: IS_CONTESTED && !IS_SEALED -> goto stop :: else fi;
#endif
     chosen = CHOSEN;
     if :: chosen == NONE -> goto lost_copy :: else fi;
     assert(counted_version_is_replayed || !was_counted || chosen == acknowledged || IS_EXCUSED)
  :: else ->
     atomic {
#ifndef NO_LATE_COUNT
       has_alarm = is_counted;
#endif
       assert(single_fault_is_tolerated || !has_alarm || fault_count == 2);
#ifdef WITHOUT_ANY_COUNT
       assert(omission_is_reported || acknowledged == NONE || has_alarm)
#else
       assert(omission_is_reported || !is_counted || has_alarm)
#endif
     }
  fi;
  goto done;

stop_at_count:
  atomic {
    assert(single_fault_is_tolerated || fault_count == 2);
#ifndef NO_HEAD_AT_STOP
    is_in_head = true;
#endif
    is_count_lasting = true; chosen = NONE; goto start
  }

stop:
  assert(single_fault_is_tolerated || fault_count == 2);
// Recovery also stops if storage loses a slot that only one entry has ever held.
lost_copy:
  assert(single_fault_is_tolerated || fault_count > 0);
done:
}
