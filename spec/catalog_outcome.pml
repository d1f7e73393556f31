// A schema change has committed, and is still undecided on node P. A transaction begins there, and may use the previous
// catalog. Any message may be lost, and the coordinator and P may be fenced at any time.
//
// variant NO_DELIVERY_WAIT violates catalog_is_fresh
// variant NO_RECORD_CHECK violates catalog_is_fresh
// variant NO_LOOKUP_CHECK violates catalog_is_fresh
// variant NO_COORDINATOR_CHECK violates catalog_is_fresh
// variant NO_OWN_CHECK violates catalog_is_fresh

// Assertion name. It stays false, and only labels the verifier's message.
bool catalog_is_fresh;

bool is_applied, is_recorded, is_delivered, is_acknowledged, is_coordinator_fenced, is_coordinator_recovered, is_p_fenced;

active proctype Network() { is_applied = true }

// The coordinator's write of the outcome may take effect at any time, or never.
active proctype Storage() { is_recorded = true }

active proctype Controller() {
end:
  do
  :: !is_p_fenced -> is_p_fenced = true
  :: !is_coordinator_fenced -> is_coordinator_fenced = true
  :: is_coordinator_fenced && !is_coordinator_recovered -> is_coordinator_recovered = true
  od
}

active proctype Coordinator() {
#ifndef NO_DELIVERY_WAIT
  is_applied || is_p_fenced || is_recorded;
#endif
  is_delivered = true;
  is_acknowledged = true
}

// The proxy has lost the reply. It asks a live coordinator, and otherwise the controller, which responds once it has recorded the recovery.
active proctype Lookup() {
#ifndef NO_LOOKUP_CHECK
  is_delivered || is_coordinator_recovered;
#endif
  is_acknowledged = true
}

active proctype Transaction() {
  bool was_acknowledged, has_proof = true;
  was_acknowledged = is_acknowledged;
  if
  :: is_applied
  :: else ->
#ifndef NO_COORDINATOR_CHECK
     has_proof = !is_coordinator_recovered;
#endif
#ifndef NO_OWN_CHECK
     has_proof = has_proof && !is_p_fenced;
#endif
#ifndef NO_RECORD_CHECK
     has_proof = has_proof && !is_recorded;
#endif
     assert(catalog_is_fresh || !(has_proof && was_acknowledged))
  fi
}
