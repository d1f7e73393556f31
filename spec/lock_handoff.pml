// A transaction waits for a lock, and then reads at node A without a proof of its own. A may be sealed and go on responding,
// and B then succeeds it. The lock's node and the coordinator are not modelled; lock_clock is their common clock.
//
// variant NO_SEND_ORDER violates sees_acknowledged
// variant NO_LOCK_CLOCK violates sees_holders

#define LEASE 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))

bool sees_acknowledged, sees_holders, is_sealed, has_begun, has_later_vote, is_granted;
// newest is the latest commit at the current owner, and newest_at_a that at A.
byte clock, lease = LEASE, newest, newest_at_a, lock_clock, commit_count;

inline commit() {
  commit_count++;
  clock++;
  newest = clock;
  if
  :: !is_sealed -> newest_at_a = newest; lease = clock + LEASE
  :: else
  fi
}

active proctype Cluster() {
  do
  :: d_step { commit_count < 3 -> commit() }
  :: d_step { commit_count < 3 && !is_granted -> commit(); lock_clock = newest } // a holder of the lock
  :: d_step { !is_sealed -> is_sealed = true; clock = MAX(clock, lease) }
  od
}

// Another transaction of the waiter's coordinator prepares at A.
active proctype Voter() {
  bool is_sent_after_begin;
  is_sent_after_begin = has_begun;
  d_step { !is_sealed -> lease = clock + LEASE }
#ifdef NO_SEND_ORDER
  is_sent_after_begin = has_begun;
#endif
  has_later_vote = is_sent_after_begin
}

active proctype Waiter() {
  byte acknowledged, seen;
  d_step { has_begun = true; acknowledged = newest }
  is_granted = true;
  seen = newest_at_a;
#ifndef NO_LOCK_CLOCK
  lease >= lock_clock;
#endif
  has_later_vote;
  assert(sees_acknowledged || seen >= acknowledged);
  assert(sees_holders || seen >= lock_clock)
}
