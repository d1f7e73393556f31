// A proxy that loses its link reruns a request without a lookup if it has forbidden that request to write. The node may
// go on after the loss, and any message may be lost. commit.pml covers the lookup itself, which is one step here.
//
// variant NO_PERMISSION_CHECK violates rerun_has_not_committed
// variant NO_CONTINUATION_WAIT violates rerun_has_not_committed
// variant NO_FLAG_RESET violates rerun_has_not_committed

// Assertion name. It stays false, and only labels the verifier's message.
bool rerun_has_not_committed;

bool forbids_writes = true, is_reply_sent, is_continuation_sent, is_fenced, is_committed, is_rerun;

active proctype node() {
  if
  :: skip  // The request only reads, or is redirected.
  :: true ->
#ifndef NO_PERMISSION_CHECK
    is_reply_sent = true;
#ifndef NO_CONTINUATION_WAIT
    is_continuation_sent;
#endif
#endif
    atomic { !is_fenced -> is_committed = true }
  fi
}

active proctype proxy() {
  if
  :: skip  // The link ends before a reply with may_write arrives.
  :: is_reply_sent ->
#ifndef NO_FLAG_RESET
    forbids_writes = false;
#endif
    is_continuation_sent = true
  fi;
  if
  :: forbids_writes -> is_rerun = true
  :: else -> is_fenced = true; is_rerun = !is_committed
  fi
}

active proctype monitor() {
  assert(rerun_has_not_committed || !(is_rerun && is_committed))
}
