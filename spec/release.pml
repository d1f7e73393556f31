// A source releases two ranges while two transactions lock them, prepare and get outcomes. The other participant of
// each transaction is not modelled: any prepared transaction may commit or abort.
//
// Each run takes one of two designs. Spate drains: it closes all ranges at once, and releases each when its last
// holder has ended. The alternative releases at once and hands the prepared writes to the target, which asks the
// source for the outcome. See journal/decisions/batched-release.md.
//
// variant NO_CLOSING violates drain_terminates
// variant REOPEN_ON_TIMEOUT violates drain_terminates
// variant NO_WAIT_FOR_PREPARED violates commit_is_applied
// variant NO_ABORT_OF_OPEN violates commit_is_applied
// variant NO_WATERMARK_OVERLAP violates commit_is_applied
// variant NO_INHERITED_WATERMARK violates commit_is_applied

#define IDLE 0
#define OPEN 1
#define PREPARED 2
#define COMMITTED 3

bool drain_terminates, commit_is_applied, is_started, hands_over;

// Masks of ranges.
byte owned = 3, closed, leaving, acquired;
// By transaction. inherited holds the released ranges whose handoff carries its write, until the target resolves it.
byte status[2], held[2], inherited[2];
// The source remembers the commit. The target's last heartbeat covered the transaction's proposal.
bool is_remembered[2], is_reported[2];

active [2] proctype Transaction() {
#define t _pid
  byte range;
  is_started;
  do
  :: atomic {
       status[t] <= OPEN ->
       if :: range = 1 :: range = 2 fi;
       if
       :: (owned & range) && !(closed & range) && !(held[t] & range) ->
          // The holders of a leaving range only become fewer, and each ends by its grace or its outcome.
          assert(drain_terminates || !(leaving & range));
          status[t] = OPEN; held[t] = held[t] | range
       :: else
       fi;
       range = 0
     }
  :: d_step { status[t] == OPEN -> status[t] = PREPARED }
  :: d_step { status[t] == OPEN || status[t] == PREPARED -> status[t] = IDLE; held[t] = 0; inherited[t] = 0; is_reported[t] = false }
  :: d_step {
       status[t] == PREPARED ->
       assert(commit_is_applied || (held[t] & ~owned) == 0);
       status[t] = COMMITTED; held[t] = 0; is_remembered[t] = true
     }

  // A commit is forgotten once no node's reported watermark covers it. The source must go on covering what it
  // handed over until the controller has a heartbeat of the target from after the Acquire.
#ifdef NO_INHERITED_WATERMARK
#define IS_COVERED (inherited[t] & ~acquired)
#elif defined(NO_WATERMARK_OVERLAP)
#define IS_COVERED (is_reported[t] || (inherited[t] & ~acquired))
#else
#define IS_COVERED (is_reported[t] || inherited[t] != 0)
#endif
  :: d_step { is_reported[t] != ((inherited[t] & acquired) != 0) -> is_reported[t] = !is_reported[t] }
  :: d_step { is_remembered[t] && !IS_COVERED -> is_remembered[t] = false }
  :: d_step { // the target asks for the outcome; a forgotten commit reads as a refusal
       status[t] == COMMITTED && (inherited[t] & acquired) ->
       assert(commit_is_applied || is_remembered[t]);
       inherited[t] = inherited[t] & ~acquired
     }
  od
}

#define HOLDS(transaction, state) (status[transaction] == state && (held[transaction] & r))
#ifdef NO_ABORT_OF_OPEN
#define HAS_OPEN false
#else
#define HAS_OPEN (HOLDS(0, OPEN) || HOLDS(1, OPEN))
#endif
#ifdef NO_WAIT_FOR_PREPARED
#define HAS_PREPARED false
#else
#define HAS_PREPARED (HOLDS(0, PREPARED) || HOLDS(1, PREPARED))
#endif

inline hand_over(transaction, range_mask) {
  if
  :: hands_over && status[transaction] == PREPARED && (held[transaction] & range_mask) ->
     held[transaction] = held[transaction] & ~range_mask; inherited[transaction] = inherited[transaction] | range_mask
  :: else
  fi
}

active [2] proctype Range() {
  byte r = _pid - 1;
  do
  :: d_step {
       (closed & owned & r) && !HAS_OPEN && (hands_over || !HAS_PREPARED) ->
       hand_over(0, r); hand_over(1, r); owned = owned & ~r
     }
  :: d_step { !(owned & r) && !(acquired & r) -> acquired = acquired | r }
#ifdef REOPEN_ON_TIMEOUT
  :: d_step { (closed & r) && HAS_PREPARED -> closed = closed & ~r }
#endif
  od
}

active proctype Controller() {
  atomic { if :: hands_over = true :: skip fi; is_started = true }
#ifdef NO_CLOSING
  leaving = 3
#else
  d_step { leaving = 3; closed = 3 }
#endif
}
