// A log with one storage round per commit. Slot n goes to position n % RING_SIZE of a ring with three entries per position, and is
// stored once two of them have held it. Entries are replaced with If-Match and never deleted. Stored slots are archived in segments.
// A sealer and a reader follow the chain of slots, one GET at a time. The sealer seals only the positions without a majority.
//
// The writer's memory may be copied once, and both copies run on, which includes a revert to a snapshot. The copies may write
// identical slots. In a run without a copy, storage may lose one segment, or one entry or its last update. No actor has a clock.
//
// A sealer that copies a slot into an open entry equals a late PUT of that slot, followed by a seal. Once all three entries are sealed,
// it copies a slot that has no majority into those that hold an earlier one.
//
// The writers are over-approximated. A PUT may take effect at any time once its position is free, or never, and succeeds on every
// ETag that its writer could know. A slot is acknowledged as soon as its writer could know that it is stored.
//
// configuration WITH_ANY_READ_ORDER
// configuration WITH_SECOND_SEALER
// configuration WITH_READER
// configuration WITH_LONG_SEGMENTS
// configuration WITH_FRESHNESS
// configuration WITH_LARGE_SLOT
// configuration WITH_PROGRESS
//
// variant ONE_VOTE violates acknowledged_is_replayed
// variant DELETED_RING violates acknowledged_is_replayed
// variant NO_OWN_ENTRY_CHECK violates acknowledged_is_replayed
// variant NO_ARCHIVE_BEFORE_REUSE violates archived_is_readable
// variant NO_STORED_BEFORE_ARCHIVE violates log_has_one_history
// variant NO_SEAL_AT_END violates acknowledged_is_replayed
// variant NO_SEAL_OF_SINGLE_COPY violates acknowledged_is_replayed
// variant NO_THIRD_ENTRY violates acknowledged_is_replayed
// variant NO_SEALER_CONDITION violates acknowledged_is_replayed
// variant NO_SINGLE_COPY violates acknowledged_is_replayed
// variant NO_MAJORITY_PREFERENCE violates acknowledged_is_replayed
// variant NO_CHAIN violates log_has_one_history
// variant NO_ARCHIVED_COUNT violates acknowledged_is_replayed
// variant NO_SLOT_IN_SEAL violates scans_agree
// variant NO_COPY_AFTER_SEAL violates sealed_log_survives_loss
// variant NO_TOMBSTONE_CHECK violates acknowledged_is_read
// variant NO_BODY_BEFORE_ENTRY violates archived_is_readable
// variant ONE_VOTE_IN_PROOF violates read_is_fresh
// variant NO_STORED_PREFIX_IN_PROOF violates read_is_fresh
// variant READ_BACK_IS_PROOF violates read_is_fresh
// variant EXACT_INDEX_IN_PROBE violates probe_finds_slot
// variant NO_SEGMENT_CONDITION violates sealed_segment_stops_writer
// variant SEGMENT_EXCEEDS_RING violates every_actor_finishes
//
// Double faults, which the protocol does not repair; double_fault.pml shows when they are reported:
// variant LOSS_WITH_COPY violates acknowledged_is_replayed
// variant TWO_LOSSES violates acknowledged_is_replayed

#if defined(ONE_VOTE_IN_PROOF) || defined(NO_STORED_PREFIX_IN_PROOF) || defined(READ_BACK_IS_PROOF)
#define WITH_FRESHNESS
#elif defined(NO_BODY_BEFORE_ENTRY)
#define WITH_LARGE_SLOT
#elif defined(NO_SLOT_IN_SEAL) || defined(NO_COPY_AFTER_SEAL)
#define WITH_SECOND_SEALER
#elif defined(NO_TOMBSTONE_CHECK)
#define WITH_READER
#elif defined(EXACT_INDEX_IN_PROBE) || defined(NO_SEGMENT_CONDITION) || defined(SEGMENT_EXCEEDS_RING)
#define WITH_PROGRESS
#endif

// The window is over-approximated too: only the reuse of a position limits the slots in flight.
#if defined(SEGMENT_EXCEEDS_RING)
#define SLOT_COUNT 4
#define SEGMENT_SIZE 3
#elif defined(WITH_LONG_SEGMENTS) || defined(WITH_PROGRESS)
#define SLOT_COUNT 4
#define SEGMENT_SIZE 2
#elif defined(WITH_SECOND_SEALER) || defined(WITH_FRESHNESS) || defined(WITH_LARGE_SLOT)
#define SLOT_COUNT 2
#define SEGMENT_SIZE 1
#else
#define SLOT_COUNT 3
#define SEGMENT_SIZE 1
#endif
#define LAST_SLOT (SLOT_COUNT - 1)
#define RING_SIZE 2
#define ENTRY_COUNT (3 * RING_SIZE)
#if !defined(WITH_ANY_READ_ORDER) && !defined(WITH_PROGRESS)
#define WITH_COPY
#endif
// The other variants must fail without a fault of storage.
#if !defined(ONE_VOTE) && !defined(DELETED_RING) && !defined(NO_SEAL_OF_SINGLE_COPY) && !defined(NO_SEALER_CONDITION)
#define WITH_LOSS
#endif

// A slot's checksum is that of its predecessor, followed by one bit. The empty log has START. The contents of an entry are also its ETag.
#define ABSENT 0
#define START 1
#define UNREAD 64
#define SEALED 128
#define TOMBSTONE (SEALED + START)
#define SLOT_OF(contents) ((contents) & (UNREAD - 1))
#define COUNT(checksum) (((checksum) >= 2) + ((checksum) >= 4) + ((checksum) >= 8) + ((checksum) >= 16))
#define PREFIX(checksum, count) ((checksum) >> (COUNT(checksum) - (count)))
#define IS_PREFIX(a, b) ((a) == (b) || (a) == (b) >> 1 || (a) == (b) >> 2 || (a) == (b) >> 3 || (a) == (b) >> 4)
#define HAS_TWO_BITS(bits) (((bits) & ((bits) - 1)) != 0)
#define ENTRY_INDEX(index, replica) (3 * ((index) % RING_SIZE) + (replica))
#define ENTRY(index, replica) ring[ENTRY_INDEX(index, replica)]

// Assertion names. They stay false, and only label the verifier's message.
bool acknowledged_is_replayed, acknowledged_is_read, archived_is_readable, log_has_one_history, scans_agree, read_is_fresh;
bool probe_finds_slot, sealed_segment_stops_writer, every_actor_finishes, sealed_log_survives_loss;

// Only the first segment is needed for SLOT_COUNT slots. Slot 0 is large in WITH_LARGE_SLOT, and body holds its records.
byte ring[ENTRY_COUNT], segment, body;

// held[entry] is the last slot that a writer has put into an entry. The second writer's slots differ from fork_index on.
byte held[ENTRY_COUNT], fork_index = SLOT_COUNT;
#define OWN_LOG(count) ((1 << (count)) + (is_copy && fork_index < (count) -> 1 << ((count) - 1 - fork_index) : 0))
#define OWN_SLOT(index) OWN_LOG((index) + 1)
#define HAS_STORED(count) IS_PREFIX(OWN_LOG(count), acknowledged)
// What a writer has put into segment and body, whatever has happened to it since.
byte archived = START, stored_body;

bool is_copied, has_lost_archive;
byte loss_count;

// History: the longest acknowledged log, and the one that the cluster state records.
byte acknowledged = START, replayed;

// One read, which arrived at a writer that was already stale. proof_index is the first slot that had not started then.
#define NO_PROVER 2
byte prover = NO_PROVER, proof_index, proof_votes;

#ifdef NO_OWN_ENTRY_CHECK
#define IS_REPLACEABLE(contents, index) ((contents) < SEALED)
#else
#define IS_REPLACEABLE(contents, index) ((contents) == ABSENT || (index) >= RING_SIZE && (contents) == OWN_SLOT(index) >> RING_SIZE)
#endif
#if defined(WITH_LARGE_SLOT) && !defined(NO_BODY_BEFORE_ENTRY)
#define IS_BODY_READY(index) ((index) != 0 || stored_body == OWN_SLOT(0))
#else
#define IS_BODY_READY(index) true
#endif
#ifdef NO_ARCHIVE_BEFORE_REUSE
#define IS_POSITION_FREE(index) ((index) < RING_SIZE || HAS_STORED(SEGMENT_SIZE))
#else
#define IS_POSITION_FREE(index) ((index) < RING_SIZE || archived == OWN_LOG(SEGMENT_SIZE))
#endif
#ifdef ONE_VOTE
#define QUORUM 1
#else
#define QUORUM 2
#endif

#define HAS_HELD(replica) (held[ENTRY_INDEX(count, replica)] == OWN_SLOT(count))
inline acknowledge_slots() {
  do
  :: count < SLOT_COUNT && (HAS_STORED(count + 1) || HAS_HELD(0) + HAS_HELD(1) + HAS_HELD(2) >= QUORUM) -> count++
  :: else -> break
  od;
  assert(acknowledged_is_replayed || HAS_STORED(count) || IS_PREFIX(acknowledged, OWN_LOG(count)));
  acknowledged = (HAS_STORED(count) -> acknowledged : OWN_LOG(count));
  assert(acknowledged_is_replayed || replayed == ABSENT || IS_PREFIX(acknowledged, replayed));
  assert(log_has_one_history || IS_PREFIX(archived, acknowledged) || IS_PREFIX(acknowledged, archived));
  count = 0
}

#define ADD_PROOF_VOTE(index, replica) proof_votes = proof_votes | (prover == is_copy && proof_index == (index)) << (replica)
#define PUT_ENTRY(index, replica) d_step { \
  IS_POSITION_FREE(index) && IS_BODY_READY(index) && IS_REPLACEABLE(ENTRY(index, replica), index) -> \
  ENTRY(index, replica) = OWN_SLOT(index); held[ENTRY_INDEX(index, replica)] = OWN_SLOT(index); ADD_PROOF_VOTE(index, replica) }
#define PUT_SLOT(index) PUT_ENTRY(index, 0) :: PUT_ENTRY(index, 1) :: PUT_ENTRY(index, 2)

#ifdef NO_STORED_BEFORE_ARCHIVE
#define CAN_ARCHIVE true
#else
#define CAN_ARCHIVE HAS_STORED(SEGMENT_SIZE)
#endif
#ifdef NO_SEGMENT_CONDITION
#define IS_ABSENT(object) true
#else
#define IS_ABSENT(object) (object == ABSENT)
#endif

// After a 412, a GET may find the writer's own slot in the entry. The other copy may have put it there.
#ifdef READ_BACK_IS_PROOF
#define IS_UNUSED(contents) (IS_REPLACEABLE(contents, proof_index) || (contents) == OWN_SLOT(proof_index))
#else
#define IS_UNUSED(contents) IS_REPLACEABLE(contents, proof_index)
#endif
#define MAY_BE_UNSTARTED(index) (is_copied || (held[0] | held[1] | held[2] | held[3] | held[4] | held[5]) < OWN_SLOT(index))
#define HEAD_ENTRY(replica) d_step { prover == is_copy && IS_UNUSED(ENTRY(proof_index, replica)) -> ADD_PROOF_VOTE(proof_index, replica) }
#ifdef ONE_VOTE_IN_PROOF
#define IS_PROVEN (proof_votes != 0 && HAS_STORED(proof_index))
#elif defined(NO_STORED_PREFIX_IN_PROOF)
#define IS_PROVEN HAS_TWO_BITS(proof_votes)
#else
#define IS_PROVEN (HAS_TWO_BITS(proof_votes) && HAS_STORED(proof_index))
#endif

proctype Writer(bool is_copy) {
  byte count;
  do
  :: atomic {
       if
       :: PUT_SLOT(0) :: PUT_SLOT(1)
#if SLOT_COUNT > 2
       :: PUT_SLOT(2)
#endif
#if SLOT_COUNT > 3
       :: PUT_SLOT(3)
#endif
       fi;
       // The other copy may read the entry back.
       d_step { acknowledge_slots(); is_copy = !is_copy; acknowledge_slots(); is_copy = !is_copy }
     }
  :: d_step {
       archived == START && CAN_ARCHIVE && IS_ABSENT(segment) ->
       assert(sealed_segment_stops_writer || segment != SEALED);
       segment = OWN_LOG(SEGMENT_SIZE); archived = segment
     }
#ifdef WITH_LARGE_SLOT
  :: d_step { stored_body == ABSENT -> body = OWN_SLOT(0); stored_body = body }
#endif
#ifdef WITH_FRESHNESS
  :: atomic {
       prover == NO_PROVER ->
       select (count : 0 .. LAST_SLOT);
       if
       :: MAY_BE_UNSTARTED(count) && (replayed != ABSENT || !IS_PREFIX(acknowledged, OWN_LOG(count))) -> prover = is_copy; proof_index = count
       :: else
       fi;
       count = 0
     }
  :: HEAD_ENTRY(0) :: HEAD_ENTRY(1) :: HEAD_ENTRY(2)
  :: d_step { prover == is_copy -> assert(read_is_fresh || !IS_PROVEN) }
#endif
  od
}

#if defined(LOSS_WITH_COPY)
#define CAN_LOSE (loss_count == 0)
#elif defined(TWO_LOSSES)
#define CAN_LOSE (loss_count < 2 && !is_copied)
#else
#define CAN_LOSE (loss_count == 0 && !is_copied)
#endif
#define LOSE_ENTRY(entry) \
     d_step { CAN_LOSE && ring[entry] != ABSENT -> ring[entry] = ABSENT; loss_count++ } \
  :: d_step { CAN_LOSE && ring[entry] >= 2 && ring[entry] != TOMBSTONE -> loss_count++; \
       ring[entry] = (ring[entry] >= SEALED -> SLOT_OF(ring[entry]) : (ring[entry] >= 2 << RING_SIZE -> ring[entry] >> RING_SIZE : ABSENT)) }

#ifdef DELETED_RING
#define RETIRED ABSENT
#else
#define RETIRED TOMBSTONE
#endif

#ifdef EXACT_INDEX_IN_PROBE
#define SHOWS_FIRST_SLOT(replica) (COUNT(SLOT_OF(ring[replica])) == 1)
#else
#define SHOWS_FIRST_SLOT(replica) (COUNT(SLOT_OF(ring[replica])) >= 1)
#endif

// While is_scanning is false, no scan has begun or the last has ended.
bool is_scanning, is_retired;

proctype Environment() {
  byte index;
  do
#ifdef WITH_LOSS
  :: LOSE_ENTRY(0) :: LOSE_ENTRY(1) :: LOSE_ENTRY(2) :: LOSE_ENTRY(3) :: LOSE_ENTRY(4) :: LOSE_ENTRY(5)
  :: d_step { CAN_LOSE && SLOT_OF(segment) + body != ABSENT -> segment = ABSENT; body = ABSENT; has_lost_archive = true; loss_count++ }
#endif
#ifdef WITH_PROGRESS
  // A sealer that keeps losing its races seals a segment that the writer has not reached.
  :: d_step { is_scanning && segment == ABSENT && archived == START -> segment = SEALED }
  :: timeout ->
     assert(probe_finds_slot || acknowledged == START || SHOWS_FIRST_SLOT(0) || SHOWS_FIRST_SLOT(1) || SHOWS_FIRST_SLOT(2));
     assert(every_actor_finishes || !is_scanning && (replayed != ABSENT || COUNT(acknowledged) == SLOT_COUNT));
     break
#elif defined(WITH_READER)
  // A slow reader sees some entries of a removed node retired.
  :: d_step { is_scanning && !is_retired -> is_retired = true; ring[0] = RETIRED; ring[1] = RETIRED }
#elif !defined(WITH_SECOND_SEALER)
  :: d_step {
       replayed != ABSENT ->
       for (index : 0 .. ENTRY_COUNT - 1) { ring[index] = (ring[index] == ABSENT -> ABSENT : RETIRED) }
       index = 0; segment = ABSENT; body = ABSENT
     }
#endif
  od
}

// The scanner's entries at the position after last.
#define SEEN(replica) seen[ENTRY_INDEX(COUNT(last), replica)]
#define CANDIDATE(replica) SLOT_OF(SEEN(replica))
#ifdef NO_CHAIN
#define FOLLOWS(replica) (COUNT(CANDIDATE(replica)) == COUNT(last) + 1)
#else
#define FOLLOWS(replica) (CANDIDATE(replica) >> 1 == last)
#endif
#define MAJORITY (FOLLOWS(0) && (CANDIDATE(0) == CANDIDATE(1) || CANDIDATE(0) == CANDIDATE(2)) -> CANDIDATE(0) : \
  (FOLLOWS(1) && CANDIDATE(1) == CANDIDATE(2) -> CANDIDATE(1) : ABSENT))
#define FIRST_COPY (FOLLOWS(0) -> CANDIDATE(0) : (FOLLOWS(1) -> CANDIDATE(1) : (FOLLOWS(2) -> CANDIDATE(2) : ABSENT)))
#ifdef NO_SINGLE_COPY
#define NEXT_SLOT MAJORITY
#elif defined(NO_MAJORITY_PREFERENCE)
#define NEXT_SLOT FIRST_COPY
#else
#define NEXT_SLOT (MAJORITY != ABSENT -> MAJORITY : FIRST_COPY)
#endif
#define IS_POSITION_READ (SEEN(0) != UNREAD && SEEN(1) != UNREAD && SEEN(2) != UNREAD)
#define IS_POSITION_SEALED ((SEEN(0) & SEEN(1) & SEEN(2)) >= SEALED)
#if defined(WITH_READER)
#define IS_FINAL true
#elif defined(NO_SEAL_AT_END)
#define IS_FINAL (MAJORITY != ABSENT || IS_POSITION_SEALED || FIRST_COPY == ABSENT)
#elif defined(NO_SEAL_OF_SINGLE_COPY)
#define IS_FINAL (FIRST_COPY != ABSENT || IS_POSITION_SEALED)
#else
#define IS_FINAL (MAJORITY != ABSENT || IS_POSITION_SEALED)
#endif

// The entries of a position are symmetric, so they are read in order. Only WITH_ANY_READ_ORDER reads a position early, or keeps what it has read.
#ifdef WITH_ANY_READ_ORDER
#define CAN_READ(entry) (seen[entry] == UNREAD)
#define FORGET_OTHER_POSITION skip
#else
#define CAN_READ(entry) (seen[entry] == UNREAD && (entry) / 3 == COUNT(last) % RING_SIZE && ((entry) % 3 == 0 || seen[((entry) + 5) % 6] != UNREAD))
#define FORGET_ENTRY(replica) seen[ENTRY_INDEX(COUNT(last) + 1, replica)] = UNREAD
#define FORGET_OTHER_POSITION FORGET_ENTRY(0); FORGET_ENTRY(1); FORGET_ENTRY(2)
#endif
// A slot's header names the last archived slot. The model uses the lowest that the reuse of its position allows.
#ifdef NO_ARCHIVED_COUNT
#define LAST_ARCHIVED(checksum) START
#else
#define LAST_ARCHIVED(checksum) ((checksum) >= 2 << RING_SIZE -> PREFIX(checksum, SEGMENT_SIZE) : START)
#endif
#ifdef NO_THIRD_ENTRY
#define GET_RESULT(entry) ((entry) % 3 == 2 -> SEALED : ring[entry])
#else
#define GET_RESULT(entry) ring[entry]
#endif
#define GET_ENTRY(entry) d_step { \
  CAN_READ(entry) -> seen[entry] = GET_RESULT(entry); next = LAST_ARCHIVED(SLOT_OF(seen[entry])); \
  assert(archived_is_readable || next == START || segment == next || has_lost_archive); \
  last = (COUNT(next) >= COUNT(last) -> next : last); next = ABSENT; FORGET_OTHER_POSITION }

#ifdef NO_SEALER_CONDITION
#define MATCHES(replica) true
#else
#define MATCHES(replica) (ENTRY(COUNT(last), replica) == SEEN(replica))
#endif
#ifdef NO_SLOT_IN_SEAL
#define SEAL_OF(contents) SEALED
#else
#define SEAL_OF(contents) ((contents) | SEALED)
#endif
#define SEAL_ENTRY(replica) d_step { \
  IS_POSITION_READ && !IS_FINAL && SEEN(replica) < SEALED -> next = MATCHES(replica); \
  ENTRY(COUNT(last), replica) = (next -> SEAL_OF(SEEN(replica)) : ENTRY(COUNT(last), replica)); \
  SEEN(replica) = (next -> SEEN(replica) | SEALED : UNREAD); next = ABSENT }

// A failed condition is ignored: another sealer has made the same copy, or the entry has suffered the one loss.
#if defined(NO_COPY_AFTER_SEAL) || defined(WITH_READER)
#define LACKS_COPY(replica) false
#else
#define LACKS_COPY(replica) (IS_POSITION_SEALED && MAJORITY == ABSENT && COUNT(CANDIDATE(replica)) <= COUNT(last) && \
  FIRST_COPY != ABSENT && !(copied & 1 << (replica)))
#endif
#define COPY_SLOT(replica) d_step { \
  IS_POSITION_READ && LACKS_COPY(replica) -> copied = copied | 1 << (replica); \
  ENTRY(COUNT(last), replica) = (ENTRY(COUNT(last), replica) == SEEN(replica) -> FIRST_COPY | SEALED : ENTRY(COUNT(last), replica)) }

#ifdef NO_TOMBSTONE_CHECK
#define HAS_TOMBSTONE false
#else
#define HAS_TOMBSTONE (SEEN(0) == TOMBSTONE || SEEN(1) == TOMBSTONE || SEEN(2) == TOMBSTONE)
#endif

inline reset_scan() {
  for (next : 0 .. ENTRY_COUNT - 1) { seen[next] = UNREAD }
  next = ABSENT; last = START
}

// The sealer, or in WITH_READER a reader of the live log. A reader that sees a tombstone fails.
proctype Scanner() {
  byte seen[ENTRY_COUNT] = UNREAD, last = START, next, required, copied;
#ifdef WITH_PROGRESS
  if :: goto done :: skip fi;
#endif
#ifdef WITH_READER
  d_step { required = acknowledged; is_scanning = true }
#else
  is_scanning = true;
#endif
  do
  :: GET_ENTRY(0) :: GET_ENTRY(1) :: GET_ENTRY(2) :: GET_ENTRY(3) :: GET_ENTRY(4) :: GET_ENTRY(5)
  :: d_step {
       IS_POSITION_READ && !HAS_TOMBSTONE && IS_FINAL && NEXT_SLOT != ABSENT && !LACKS_COPY(0) && !LACKS_COPY(1) && !LACKS_COPY(2) ->
       copied = 0; next = NEXT_SLOT; assert(log_has_one_history || next >> 1 == last); last = next; next = ABSENT; FORGET_OTHER_POSITION
     }
#ifndef WITH_READER
  :: SEAL_ENTRY(0) :: SEAL_ENTRY(1) :: SEAL_ENTRY(2)
#ifndef NO_COPY_AFTER_SEAL
  :: COPY_SLOT(0) :: COPY_SLOT(1) :: COPY_SLOT(2)
#endif
#endif
  :: atomic {
       IS_POSITION_READ && !HAS_TOMBSTONE && IS_FINAL && NEXT_SLOT == ABSENT ->
#ifdef WITH_READER
       assert(acknowledged_is_read || IS_PREFIX(required, last));
#else
       assert(scans_agree || replayed == ABSENT || replayed == last || loss_count > 0);
       assert(sealed_log_survives_loss || replayed == ABSENT || IS_PREFIX(replayed, last));
       replayed = last;
#ifndef NO_SLOT_IN_SEAL
       assert(acknowledged_is_replayed || IS_PREFIX(acknowledged, replayed));
#endif
#endif
#ifdef WITH_LARGE_SLOT
       assert(archived_is_readable || last == START || body == PREFIX(last, 1) || has_lost_archive);
#endif
       d_step { reset_scan(); is_scanning = false }
#ifndef WITH_SECOND_SEALER
       break
#endif
     }
  od;
done:
}

#ifdef WITH_SECOND_SEALER
// Whatever other sealers have read, their PUTs can only seal the current contents of an entry. Scanner repeats, as each of them and as the replay.
#define SEAL_ANY(entry) ring[entry] = ring[entry] | SEALED
proctype OtherSealers() {
  do :: SEAL_ANY(0) :: SEAL_ANY(1) :: SEAL_ANY(2) :: SEAL_ANY(3) :: SEAL_ANY(4) :: SEAL_ANY(5) od
}
#endif

// A copy that is made later equals one that has written identical slots until then.
init {
  atomic {
    if
#ifdef WITH_COPY
    :: is_copied = true; select (fork_index : 0 .. LAST_SLOT); run Writer(true)
#endif
    :: skip
    fi;
    run Writer(false); run Environment(); run Scanner();
#ifdef WITH_SECOND_SEALER
    run OtherSealers()
#endif
  }
}
