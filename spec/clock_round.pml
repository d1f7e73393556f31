// A reader's round of clock readings, against commits under skewed clocks, a node that joins, a move and a failover. The
// coordinator is not modelled. A owns the one range at first, and may be sealed and go on responding. B registers at any time.
//
// variant NO_LAST_COMMIT violates snapshot_is_fresh
// variant NO_HIGHEST_PEER violates snapshot_is_fresh
// variant NO_SUCCESSOR_CHECK violates snapshot_is_fresh
// variant NO_CURRENT_VIEW violates snapshot_is_fresh

#define A 0
#define B 1
#define MAX(a, b) ((a) > (b) -> (a) : (b))

bool snapshot_is_fresh, is_registered, has_released, is_recovered[2];
byte owner = A, clock[2], last_commit[2], acknowledged;

active proctype Cluster() {
  do
  :: d_step { acknowledged < 3 && !is_recovered[owner] -> clock[owner]++; last_commit[owner] = clock[owner]; acknowledged = clock[owner] }
  :: is_registered = true
  :: d_step { is_registered && owner == A -> has_released = !is_recovered[A]; owner = B; clock[B] = clock[A] }
  :: is_recovered[A] = true
  :: d_step { is_registered -> is_recovered[B] = true }
  od
}

inline read_clock(node) {
  if
  :: d_step { snapshot = MAX(snapshot, clock[node]); names_new_peer = names_new_peer || node == A && has_released }
  :: is_missing[node] = true
  fi
}

inline check_missing(node) {
  !is_missing[node] || is_recovered[node];
#ifndef NO_LAST_COMMIT
  is_verified = is_verified && (!is_missing[node] || last_commit[node] <= snapshot)
#endif
}

// The reader's cached view lacks B.
active proctype Reader() {
  byte required, snapshot;
  bool is_missing[2], names_new_peer, is_verified = true;
  required = acknowledged;
  read_clock(A);
#ifdef NO_HIGHEST_PEER
  names_new_peer = false;
#endif
  if
  :: is_missing[A] || names_new_peer ->
#ifndef NO_CURRENT_VIEW
     if :: is_registered -> read_clock(B) :: else fi;
#endif
     skip
  :: else ->
#ifndef NO_SUCCESSOR_CHECK
     is_verified = !is_registered || !is_recovered[A];
#endif
     skip
  fi;
  check_missing(A);
  check_missing(B);
  assert(snapshot_is_fresh || !is_verified || snapshot >= required)
}
