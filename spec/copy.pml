// A read copy of one row. The owner lends it to a holder. A user on the holder reads the copy, and then confirms, commits
// there, or prepares and commits at a remote participant's higher proposal. A writer changes the row at the owner or
// at its successor. Owner and holder may be sealed and keep running. Any message may be lost or delayed.
//
// variant NO_REVOCATION violates user_precedes_writer
// variant NO_OBSERVED_CLOCK violates user_precedes_writer
// variant NO_WAIT_FOR_PREPARED_USER violates user_precedes_writer
// variant NO_COPY_VALIDATION violates user_precedes_writer
// variant NO_PENDING_COPY violates user_precedes_writer
// variant NO_DURABLE_GRANT violates user_precedes_writer
// variant NO_REVOCATION_IN_RECOVERY violates user_precedes_writer
// variant NO_REVOCATION_IN_RELEASE violates user_precedes_writer
// variant NO_SEAL_BEFORE_EXPIRY violates user_precedes_writer
// variant NO_FRESHNESS_PROOF violates copy_is_fresh

#define LEASE 2
#define SKEW 6
#define MAX(a, b) ((a) > (b) -> (a) : (b))

// States of the copy at the holder.
#define ABSENT 0
#define PENDING 1
#define READY 2
#define REVOKED 3

// States of the user.
#define IDLE 0
#define BEGUN 1
#define HAS_READ 2
#define PREPARED 3
#define DONE 4

bool user_precedes_writer, copy_is_fresh;

byte holder_clock, holder_durable_clock, copy, revoked_at;
bool is_holder_sealed;
// is_lent is the owner's lock. is_listed says that its durable log names the holder.
byte owner_clock;
bool is_lent, was_lent, is_listed, has_been_listed, is_owner_sealed, is_released, is_revocation_sent;
// The holder's clock in its reply to a revocation, or 0.
byte reply_clock;
byte successor_clock;
bool has_successor;

byte user, reading, user_timestamp, writer_timestamp;
bool is_written_before_user;
hidden byte bound;

inline check_order() { assert(user_precedes_writer || user != DONE || writer_timestamp == 0 || user_timestamp < writer_timestamp) }

inline finish_user() { user = DONE; assert(copy_is_fresh || !is_written_before_user); check_order() }

#ifdef NO_COPY_VALIDATION
#define IS_VALID true
#else
#define IS_VALID (copy != REVOKED)
#endif

#ifdef NO_WAIT_FOR_PREPARED_USER
#define IS_DRAINED true
#else
#define IS_DRAINED (user != PREPARED)
#endif

#ifdef NO_DURABLE_GRANT
#define IS_GRANT_SENT was_lent
#else
#define IS_GRANT_SENT (was_lent && has_been_listed)
#endif

// The floor of a sealed holder, once its prepared user is resolved.
#ifdef NO_SEAL_BEFORE_EXPIRY
#define HAS_FLOOR (user != PREPARED)
#else
#define HAS_FLOOR (is_holder_sealed && user != PREPARED)
#endif
#define FLOOR MAX(holder_durable_clock + LEASE, (user == DONE -> user_timestamp : 0))

#ifdef NO_OBSERVED_CLOCK
#define REPLY 0
#else
#define REPLY reply_clock
#endif

#ifdef NO_REVOCATION
#define MAY_WRITE true
#else
#define MAY_WRITE !is_lent
#endif

#ifdef NO_REVOCATION_IN_RELEASE
#define MAY_RELEASE true
#else
#define MAY_RELEASE !is_lent
#endif

#ifdef NO_REVOCATION_IN_RECOVERY
#define MUST_REVOKE false
#else
#define MUST_REVOKE is_listed
#endif

#ifdef NO_FRESHNESS_PROOF
#define HAS_PROOF true
#else
#define HAS_PROOF (holder_durable_clock >= reading)
#endif

#define IS_RECOVERING (is_owner_sealed && !is_released && !has_successor)

active proctype Cluster() {
  if :: skip :: holder_clock = SKEW :: owner_clock = SKEW fi;
  do
  // The holder registers the copy before it asks, so that a revocation can arrive before the grant.
  :: d_step { copy == ABSENT -> copy = PENDING }
  :: d_step { copy != ABSENT && !was_lent && !is_released && writer_timestamp == 0 -> is_lent = true; was_lent = true }
  :: d_step { !is_owner_sealed && is_listed != is_lent -> is_listed = is_lent; has_been_listed = has_been_listed || is_lent }
  :: d_step { copy == PENDING && IS_GRANT_SENT -> copy = READY }
  :: d_step { !is_holder_sealed && holder_durable_clock < holder_clock -> holder_durable_clock = holder_clock }
  :: d_step { !is_holder_sealed -> is_holder_sealed = true }
  :: d_step { !is_owner_sealed -> is_owner_sealed = true }

  :: d_step { user == IDLE -> user = BEGUN; holder_clock++; reading = holder_clock; is_written_before_user = writer_timestamp != 0 }
  :: d_step { user == BEGUN && copy == READY -> user = HAS_READ; user_timestamp = reading }
  :: d_step { // the snapshot advances
       user == HAS_READ && user_timestamp == reading && IS_VALID -> user_timestamp = reading + 4; holder_clock = MAX(holder_clock, user_timestamp)
     }
  :: d_step { user == HAS_READ && HAS_PROOF && holder_durable_clock + LEASE >= user_timestamp -> finish_user() }
  :: d_step { // a commit or a prepare that becomes durable
       user == HAS_READ && IS_VALID && !is_holder_sealed ->
       holder_clock++; holder_durable_clock = holder_clock; user_timestamp = holder_clock; user = PREPARED
     }
  :: d_step { user == PREPARED -> finish_user() }
  :: d_step { user == PREPARED -> user_timestamp = user_timestamp + SKEW; holder_clock = MAX(holder_clock, user_timestamp); finish_user() }

  // The owner or its recovery revokes.
  :: d_step { !is_revocation_sent && (is_lent || IS_RECOVERING && is_listed) -> is_revocation_sent = true }
  :: d_step {
       is_revocation_sent && revoked_at == 0 -> holder_clock++; revoked_at = holder_clock;
#ifdef NO_PENDING_COPY
       copy = (copy == PENDING -> PENDING : REVOKED)
#else
       copy = REVOKED
#endif
     }
  :: d_step { revoked_at != 0 && reply_clock == 0 && IS_DRAINED -> reply_clock = holder_clock }
  :: d_step { is_lent && reply_clock != 0 -> is_lent = false; owner_clock = MAX(owner_clock, REPLY) }
  :: d_step { is_lent && HAS_FLOOR -> is_lent = false; bound = FLOOR; owner_clock = MAX(owner_clock, bound) }

  :: d_step { !is_owner_sealed && !is_released && MAY_RELEASE -> is_released = true; has_successor = true; successor_clock = owner_clock }
  // A record that drops the holder from the list follows the observation of its clock, and so does the floor.
  :: d_step { IS_RECOVERING && !MUST_REVOKE -> has_successor = true; successor_clock = owner_clock }
  :: d_step { IS_RECOVERING && is_listed && reply_clock != 0 -> has_successor = true; successor_clock = REPLY }
  :: d_step { IS_RECOVERING && is_listed && HAS_FLOOR -> has_successor = true; successor_clock = FLOOR }

  // The writer is acknowledged.
  :: d_step { writer_timestamp == 0 && !is_owner_sealed && !is_released && MAY_WRITE -> writer_timestamp = owner_clock + 1; check_order() }
  :: d_step { writer_timestamp == 0 && has_successor -> writer_timestamp = successor_clock + 1; check_order() }
  od
}
