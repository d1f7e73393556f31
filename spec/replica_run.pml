// One shard of the built-in store. Machines 0 and 3 both have node index 0, and a connection to that index may reach
// either at any time. Raft is reduced to one entry, which any two voters may commit, and to the votes that would lose it.
// A connection ends at one side when that side accepts another; the other side does not notice.
//
// variant NO_FLOOR violates leader_has_committed_entry
// variant NO_REPORT_ROUND violates leader_has_committed_entry
// variant NO_SUPERSEDED_CHECK violates leader_has_committed_entry
// variant NO_RUN_AGREEMENT violates leader_has_committed_entry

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
typedef Machine { byte run_id; bool has_entry; bool is_voter; bool has_floor; byte accepted_run[3]; Report report[3] }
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
#define IS_SUPERSEDED(m, by) (machine[m].is_voter && machine[by].accepted_run[INDEX(m)] != 0 && machine[by].accepted_run[INDEX(m)] != machine[m].run_id)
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

inline add_stream(near, far) {
  machine[near].accepted_run[INDEX(far)] = machine[far].run_id;
#ifdef NO_REPORT_ROUND
  clear_report(machine[near].report[INDEX(far)])
#else
  clear_reports(near)
#endif
}

proctype Link(byte a; byte b) {
  do
  :: d_step { !IS_SUPERSEDED(a, b) && !IS_SUPERSEDED(b, a) -> add_stream(a, b); add_stream(b, a) }
  :: d_step {
       IS_CONNECTED && !A.is_voter ->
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
  :: d_step {
       restart_count < MAX_RESTART_COUNT ->
       restart_count++; M.run_id = M.run_id + MACHINE_COUNT; M.is_voter = false; M.has_floor = false;
       M.accepted_run[NEXT(m)] = 0; M.accepted_run[PREVIOUS(m)] = 0; clear_reports(m)
     }
  od
}

init {
  byte a, b;
  atomic {
    for (a : 0 .. MACHINE_COUNT - 1) {
      A.run_id = a + 1; run Node(a);
      for (b : 0 .. MACHINE_COUNT - 1) { if :: INDEX(a) != INDEX(b) -> run Link(a, b) :: else fi }
    }
  }
}
