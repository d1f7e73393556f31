// One counter with CHECK (c BETWEEN 0 AND CAPACITY) under concurrent sales (c = c - 1 WHERE c >= 1, or
// c >= 2) and refunds (c = c + 1 WHERE c <= CAPACITY - 1). Each transaction aborts, or commits at a
// timestamp that another participant may have raised. Every decision must be the one that a serial run
// in timestamp order makes. A sum of columns is such a counter too, which a delta changes by its amount times a factor.
//
// variant NO_PENDING_IN_MATCH violates decisions_are_serial
// variant NO_PENDING_IN_MISMATCH violates decisions_are_serial
// variant NO_INVARIANT violates decisions_are_serial
// variant NO_OBSERVED_OUTCOME violates decisions_are_serial

#define COUNT 4
#define CAPACITY 2
#define DELAY 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define IDLE 0
#define OPEN 1
#define PREPARED 2
#define COMMITTED 3
#define ABORTED 4

bool decisions_are_serial;

// amount and bound are those of the statement. is_applied is false for NotMatched, which keeps only an invariant.
typedef Transaction { byte state; short amount; byte bound; bool is_applied; byte timestamp }
Transaction transaction[COUNT];
short initial_value, value;
byte clock;
hidden short possible_min, possible_max, others_min, others_max, serial_value;
hidden byte peer, instant, is_allowed;

#define T transaction[_pid]
#define IS_PENDING(t) (transaction[t].state == OPEN || transaction[t].state == PREPARED)
#define CHANGE(t) (IS_PENDING(t) && transaction[t].is_applied -> transaction[t].amount : 0)
#define DECREASE(t) (CHANGE(t) < 0 -> CHANGE(t) : 0)
#define INCREASE(t) (CHANGE(t) > 0 -> CHANGE(t) : 0)
#define MATCHES(amount, bound, current) (amount < 0 -> current >= bound : current <= bound)
#define HOLDS(t, low, high) (MATCHES(transaction[t].amount, transaction[t].bound, low) == transaction[t].is_applied && \
                             MATCHES(transaction[t].amount, transaction[t].bound, high) == transaction[t].is_applied)

// participant.add. The transaction stays IDLE, and tries again, if it must wait.
inline add(change, limit) {
  possible_min = value; possible_max = value; is_allowed = true;
  for (peer : 0 .. COUNT - 1) { possible_min = possible_min + DECREASE(peer); possible_max = possible_max + INCREASE(peer) }
#ifndef NO_INVARIANT
  for (peer : 0 .. COUNT - 1) {
    others_min = possible_min - DECREASE(peer) + change; others_max = possible_max - INCREASE(peer) + change;
    is_allowed = is_allowed && (!IS_PENDING(peer) || HOLDS(peer, others_min, others_max))
  }
#endif
  if
#ifdef NO_PENDING_IN_MISMATCH
  :: !MATCHES(change, limit, possible_min) || !MATCHES(change, limit, possible_max) -> T.state = OPEN; T.amount = change; T.bound = limit
#else
  :: !MATCHES(change, limit, possible_min) && !MATCHES(change, limit, possible_max) -> T.state = OPEN; T.amount = change; T.bound = limit
#endif
#ifdef NO_PENDING_IN_MATCH
  :: MATCHES(change, limit, value) && is_allowed -> T.state = OPEN; T.amount = change; T.bound = limit; T.is_applied = true
#else
  :: MATCHES(change, limit, possible_min) && MATCHES(change, limit, possible_max) && is_allowed -> T.state = OPEN; T.amount = change; T.bound = limit; T.is_applied = true
#endif
  :: else
  fi
}

inline commit(delay) {
  T.timestamp = T.timestamp + delay; value = value + CHANGE(_pid); T.state = COMMITTED;
#ifndef NO_OBSERVED_OUTCOME
  clock = MAX(clock, T.timestamp)
#endif
}

#define CAN_START (T.state == IDLE && clock != 0 && (_pid == 0 || transaction[_pid - 1].state != IDLE))

active [COUNT] proctype Run() {
  do
  :: d_step { CAN_START -> add(-1, 1) }
  :: d_step { CAN_START -> add(-1, 2) }
  :: d_step { CAN_START -> add(1, CAPACITY - 1) }
  :: d_step { T.state == OPEN -> clock++; T.timestamp = clock; T.state = PREPARED }
  :: d_step { T.state == PREPARED -> commit(0) }
  :: d_step { T.state == PREPARED -> commit(DELAY) }
  :: d_step { IS_PENDING(_pid) -> T.state = ABORTED; T.timestamp = 0; T.amount = 0; T.bound = 0; T.is_applied = false }
  od
}

active proctype Check() {
  atomic { if :: value = 0 :: value = 1 :: value = CAPACITY fi; initial_value = value; clock = 1 }
  do
  :: d_step { // every pending transaction may still abort, so this holds in each state
       serial_value = initial_value;
       for (instant : 1 .. clock + DELAY) {
         for (peer : 0 .. COUNT - 1) {
           if
           :: transaction[peer].state == COMMITTED && transaction[peer].timestamp == instant ->
              assert(decisions_are_serial || HOLDS(peer, serial_value, serial_value));
              serial_value = serial_value + (transaction[peer].is_applied -> transaction[peer].amount : 0)
           :: else
           fi
         }
       }
       skip
     }
  od
}
