// An upgrade from generation 0 to 1: the command that switches, one that abandons, two staged controllers, and an old controller and
// node that may never observe it. Every actor may stop at any step. A seal is one step (see ring.pml), and so is a revocation of
// the witnesses (see witness.pml).
//
// variant NO_CONDITIONAL_PHASE violates abandoned_is_unchanged
// variant NO_SWITCHING_PHASE violates abandoned_is_unchanged
// variant NO_GENERATION_CHECK violates controller_is_current
// variant NO_WITNESS_CHECK violates read_is_fresh
// variant NO_CONDITIONAL_SWITCH violates read_is_fresh
// variant NO_SEAL violates keeps_commits

#define MAX_VERSION 6

// Assertion names. They stay false, and only label the verifier's message.
bool abandoned_is_unchanged, controller_is_current, read_is_fresh, keeps_commits;

mtype = { staged, switching, abandoned };
mtype phase = staged;

// The root of the cluster state.
byte version, generation;
bool has_witnesses;

bool is_sealed, is_recovered;
byte acknowledged_count, recovered_count;
// Whether the old controllers confirm the old node's reads.
bool is_confirming;

inline set_phase(next) {
#ifdef NO_CONDITIONAL_PHASE
  phase == staged; phase = next
#else
  atomic { phase == staged -> phase = next }
#endif
}

active proctype switch_command() { set_phase(switching) }

active proctype abandon_command() {
  set_phase(abandoned);
  assert(abandoned_is_unchanged || generation == 0)
}

active proctype old_controller() {
  byte read_version;
  do
  :: atomic {
#ifndef NO_GENERATION_CHECK
       generation == 0 ->
#endif
       read_version = version
     }
  :: atomic {
       version == read_version && version < MAX_VERSION - 2 ->
       assert(controller_is_current || generation == 0);
       version++; read_version = version; has_witnesses = !has_witnesses; is_confirming = has_witnesses
     }
  od
}

active proctype old_node() {
  do
  :: atomic { !is_sealed && acknowledged_count < 2 -> acknowledged_count++ }
  :: atomic { !is_sealed || is_confirming -> assert(read_is_fresh || !is_recovered || !is_sealed) }
  od
}

active [2] proctype staged_controller() {
  byte read_version;
#ifndef NO_SWITCHING_PHASE
  phase == switching;
#endif
  do
  :: generation == 1 -> break
  :: atomic {
#ifndef NO_WITNESS_CHECK
       !has_witnesses &&
#endif
       generation == 0 -> read_version = version
     };
     atomic {
       if
#ifndef NO_CONDITIONAL_SWITCH
       :: version != read_version
#endif
       :: else -> version++; generation = 1; has_witnesses = false
       fi
     }
  od;
#ifndef NO_SEAL
  is_sealed = true;
#endif
  atomic { if :: !is_recovered -> recovered_count = acknowledged_count; is_recovered = true :: else fi };
  assert(keeps_commits || recovered_count == acknowledged_count)
}
