// One shard of the built-in store. Machines 0 and 3 both have node index 0, and a connection to that index may reach
// either at any time. Raft is reduced to one entry, which any two voters may commit, and to the votes that would lose it.
// A connection ends at one side when that side accepts another; the other side does not notice.
// With HANDOVER a voter may leave its last report with a peer as it stops, and the next run then needs only that peer. The shard
// then starts with three voters, and only one machine at a time holds reports.
//
// configuration HANDOVER
// variant NO_HANDOVER_FLOOR violates leader_has_committed_entry
// variant NO_SINGLE_SUCCESSOR violates leader_has_committed_entry
// variant NO_INHERITED_RUN violates leader_has_committed_entry
// variant NO_DISK_MARK violates leader_has_committed_entry
// variant NO_FLOOR violates leader_has_committed_entry
// variant NO_REPORT_ROUND violates leader_has_committed_entry
// variant NO_SUPERSEDED_CHECK violates leader_has_committed_entry
// variant NO_RUN_AGREEMENT violates leader_has_committed_entry

#if defined(NO_HANDOVER_FLOOR) || defined(NO_SINGLE_SUCCESSOR) || defined(NO_INHERITED_RUN) || defined(NO_DISK_MARK)
#define HANDOVER
#endif

#define MACHINE_COUNT 4
#define MAX_RESTART_COUNT 2
#define INDEX(m) ((m) % 3)
#define NEXT(m) (((m) + 1) % 3)
#define PREVIOUS(m) (((m) + 2) % 3)

// Assertion name. It stays false, and only labels the verifier's message.
bool leader_has_committed_entry;

// Arrays are by node index. accepted_run is the run of the last stream, or 0.
// third_run is the reporter's accepted_run for the remaining index.
typedef Report { bool is_present; bool has_entry; bool is_voter; byte third_run }
// alias is the run by which the remaining index knows a predecessor. successor is the first run accepted after a handover.
typedef Handover { bool is_present; bool has_entry; unsigned third_run : 4; unsigned alias : 4; unsigned successor : 4; unsigned run_id : 4 }
typedef Machine { byte run_id; bool has_entry; bool is_voter; bool has_floor; byte accepted_run[3]; Report report[3]; byte alias[3]; Handover handover[3] }
Machine machine[MACHINE_COUNT];
byte restart_count;
bool is_committed;

#define A machine[a]
#define B machine[b]
#define M machine[m]
#define IS_CONNECTED (A.accepted_run[INDEX(b)] == B.run_id && B.accepted_run[INDEX(a)] == A.run_id)

#ifdef NO_SUPERSEDED_CHECK
#define IS_SUPERSEDED(m, by) false
#else
#define IS_SUPERSEDED(m, by) (machine[m].is_voter && machine[by].accepted_run[INDEX(m)] != 0 && machine[by].accepted_run[INDEX(m)] != machine[m].run_id && \
  machine[by].accepted_run[INDEX(m)] != machine[m].alias[INDEX(by)])
#endif

#ifdef NO_RUN_AGREEMENT
#define IS_CONFIRMED(index, by) true
#else
#define IS_CONFIRMED(index, by) (!M.report[index].is_voter || M.report[by].third_run == 0 || M.report[by].third_run == M.accepted_run[index])
#endif

inline clear_report(target) { target.is_present = false; target.has_entry = false; target.is_voter = false; target.third_run = 0 }

inline clear_reports(owner) {
  clear_report(machine[owner].report[0]); clear_report(machine[owner].report[1]); clear_report(machine[owner].report[2])
}

inline clear_handover(target) { target.is_present = false; target.has_entry = false; target.third_run = 0; target.alias = 0; target.successor = 0; target.run_id = 0 }

#define H B.handover[INDEX(a)]
#define THIRD (3 - INDEX(a) - INDEX(b))
#ifdef HANDOVER
#define IS_IDLE(m) (m == a || !machine[m].report[NEXT(m)].is_present && !machine[m].report[PREVIOUS(m)].is_present)
#define MAY_COLLECT (IS_IDLE(0) && IS_IDLE(1) && IS_IDLE(2) && IS_IDLE(3) && A.accepted_run[THIRD] != 0)
#else
#define MAY_COLLECT true
#endif

// A disk names the run that left it. Those of index 0 may be copies from any time.
#ifdef NO_DISK_MARK
#define HAS_DISK_MARK true
#else
#define HAS_DISK_MARK (INDEX(a) == 0 || H.run_id + MACHINE_COUNT == A.run_id)
#endif

inline add_stream(near, far) {
#ifdef HANDOVER
  machine[near].alias[INDEX(far)] = 0;
  if
  :: !machine[near].handover[INDEX(far)].is_present
#ifndef NO_SINGLE_SUCCESSOR
  :: machine[near].handover[INDEX(far)].successor != 0 && machine[near].handover[INDEX(far)].successor != machine[far].run_id ->
     clear_handover(machine[near].handover[INDEX(far)])
#endif
  :: else -> machine[near].handover[INDEX(far)].successor = machine[far].run_id
  fi;
#endif
  machine[near].accepted_run[INDEX(far)] = machine[far].run_id;
#ifdef NO_REPORT_ROUND
  clear_report(machine[near].report[INDEX(far)])
#else
  clear_reports(near)
#endif
}

inline restart(owner) {
  restart_count++; machine[owner].run_id = machine[owner].run_id + MACHINE_COUNT; machine[owner].is_voter = false; machine[owner].has_floor = false;
  machine[owner].accepted_run[NEXT(owner)] = 0; machine[owner].accepted_run[PREVIOUS(owner)] = 0; clear_reports(owner);
  machine[owner].alias[NEXT(owner)] = 0; machine[owner].alias[PREVIOUS(owner)] = 0;
  clear_handover(machine[owner].handover[NEXT(owner)]); clear_handover(machine[owner].handover[PREVIOUS(owner)])
}

proctype Link(byte a; byte b) {
  do
  :: d_step { !IS_SUPERSEDED(a, b) && !IS_SUPERSEDED(b, a) -> add_stream(a, b); add_stream(b, a) }
  :: d_step {
       IS_CONNECTED && !A.is_voter && MAY_COLLECT ->
       A.report[INDEX(b)].is_present = true; A.report[INDEX(b)].has_entry = B.has_entry;
       A.report[INDEX(b)].is_voter = B.is_voter; A.report[INDEX(b)].third_run = B.accepted_run[3 - INDEX(a) - INDEX(b)]
     }
  :: d_step {
       IS_CONNECTED && A.is_voter && B.is_voter ->
       assert(leader_has_committed_entry || !is_committed || A.has_entry || A.has_floor || B.has_entry || B.has_floor);
       if
       :: !is_committed || A.has_entry -> A.has_entry = true; B.has_entry = true; is_committed = true
       :: else
       fi
     }
#ifdef HANDOVER
  :: d_step {
       IS_CONNECTED && A.is_voter && B.is_voter && restart_count < MAX_RESTART_COUNT ->
       H.is_present = true; H.has_entry = A.has_entry || A.has_floor; H.third_run = A.accepted_run[THIRD];
       H.alias = (A.alias[THIRD] != 0 -> A.alias[THIRD] : A.run_id); H.successor = 0; H.run_id = (INDEX(a) == 0 -> 0 : A.run_id); restart(a)
     }
  :: d_step {
       IS_CONNECTED && !A.is_voter && B.is_voter && HAS_DISK_MARK && H.successor == A.run_id && A.accepted_run[THIRD] == 0 ->
       A.has_floor = B.has_entry;
#ifndef NO_HANDOVER_FLOOR
       A.has_floor = A.has_floor || H.has_entry;
#endif
#ifndef NO_INHERITED_RUN
       A.accepted_run[THIRD] = H.third_run;
#endif
       A.alias[THIRD] = H.alias; A.is_voter = true; clear_reports(a)
     }
#endif
  od
}

proctype Node(byte m) {
  do
  :: d_step {
       M.report[NEXT(m)].is_present && M.report[PREVIOUS(m)].is_present &&
       IS_CONFIRMED(NEXT(m), PREVIOUS(m)) && IS_CONFIRMED(PREVIOUS(m), NEXT(m)) ->
#ifndef NO_FLOOR
       M.has_floor = M.report[NEXT(m)].has_entry || M.report[PREVIOUS(m)].has_entry;
#endif
       M.is_voter = true; clear_reports(m)
     }
  :: d_step { restart_count < MAX_RESTART_COUNT -> restart(m) }
  od
}

init {
  byte a, b;
  atomic {
    for (a : 0 .. MACHINE_COUNT - 1) {
      A.run_id = a + 1; run Node(a);
#ifdef HANDOVER
      if :: a < 3 -> A.is_voter = true; A.accepted_run[NEXT(a)] = NEXT(a) + 1; A.accepted_run[PREVIOUS(a)] = PREVIOUS(a) + 1 :: else fi;
#endif
      for (b : 0 .. MACHINE_COUNT - 1) { if :: INDEX(a) != INDEX(b) -> run Link(a, b) :: else fi }
    }
  }
}
