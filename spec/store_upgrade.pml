// When three directories without a store ID may found a store. One shard first runs Raft and stops at any time. Directory 0 may
// then be replaced by a foreign one, which shares a prefix of its log. A state's digest differs once it includes a foreign entry.
// Not modelled: an empty directory and --trust-disk, under which one holder of the newest applied entry is enough.
//
// variant NO_DIGEST_CHECK violates keeps_applied
// variant NO_SECOND_HOLDER violates keeps_applied
// variant NO_BEHIND_CHECK violates keeps_applied
// variant NO_APPLIED_CHECK violates replicas_agree
// variant NO_TRIM violates replicas_agree
// variant NO_LAGGING_REPLICA violates accepts_own

#define MAX_INDEX 3
#define MAX_TERM 3

// Assertion names. They stay false, and only label the verifier's message.
bool accepts_own, keeps_applied, replicas_agree;

byte terms[3 * (MAX_INDEX + 1)], last[3], applied[3];
// The entries of directory 0 after this index are foreign.
byte shared_index = MAX_INDEX;

#define TERM(r, i) terms[(r) * (MAX_INDEX + 1) + (i)]
#define IS_FOREIGN(r, i) ((r) == 0 && (i) > shared_index)
#define IS_BEFORE(r, term, i) (TERM(r, last[r]) < (term) || TERM(r, last[r]) == (term) && last[r] < (i))
#define MAY_ELECT(voter, candidate) (!IS_BEFORE(candidate, TERM(voter, last[voter]), last[voter]))
#define MATCHES(a, b, i) ((i) <= last[a] && (i) <= last[b] && TERM(a, i) == TERM(b, i))
// A directory reports a digest for each index from its applied one to its last.
#define REPORTS(r, i) (applied[r] <= (i) && (i) <= last[r])
#define HOLDS_NEWEST(r) MATCHES(r, newest, applied[newest])

#ifdef NO_TRIM
#define BASE(r) 0
#else
#define BASE(r) applied[r]
#endif

inline choose_pair(a, b) {
  if :: a = 0; b = 1 :: a = 0; b = 2 :: a = 1; b = 0 :: a = 1; b = 2 :: a = 2; b = 0 :: a = 2; b = 1 fi
}

inline truncate_log(r, length) {
  do :: last[r] > length -> TERM(r, last[r]) = 0; last[r]-- :: else -> break od
}

inline run_raft() {
  do
  :: atomic {
       choose_pair(a, b);
       if
       :: term < MAX_TERM && MAY_ELECT(b, a) -> term++; leader = a
       :: term > 0 && a == leader && last[a] < MAX_INDEX -> last[a]++; TERM(a, last[a]) = term
       :: term > 0 && a == leader && !MATCHES(a, b, last[a]) ->
          do :: MATCHES(a, b, i + 1) -> i++ :: else -> break od;
          truncate_log(b, i); last[b]++; TERM(b, last[b]) = TERM(a, last[b]);
          if :: TERM(b, last[b]) == term && last[b] > commit -> commit = last[b] :: else fi
       :: applied[a] < commit && MATCHES(a, leader, applied[a] + 1) -> applied[a]++
       :: else
       fi;
       a = 0; b = 0; i = 0
     }
  :: break
  od
}

inline replace_directory() {
  select(i : 0 .. last[0]);
  shared_index = i; truncate_log(0, i);
  do
  :: last[0] < MAX_INDEX -> select(i : 1 .. MAX_TERM); last[0]++; TERM(0, last[0]) = (i > TERM(0, last[0] - 1) -> i : TERM(0, last[0] - 1))
  :: break
  od;
  select(i : 0 .. last[0]);
  applied[0] = i
}

inline compare_directories() {
  for (a : 1 .. 2) { if :: applied[a] > applied[newest] -> newest = a :: else fi }
#ifndef NO_SECOND_HOLDER
  is_refused = HOLDS_NEWEST(0) + HOLDS_NEWEST(1) + HOLDS_NEWEST(2) < 2;
#endif
  for (a : 0 .. 2) {
#ifdef NO_LAGGING_REPLICA
    is_refused = is_refused || !HOLDS_NEWEST(a);
#endif
    for (b : 0 .. 2) {
#ifndef NO_BEHIND_CHECK
      is_refused = is_refused || HOLDS_NEWEST(b) && !HOLDS_NEWEST(a) && MAY_ELECT(b, a);
#endif
#ifndef NO_APPLIED_CHECK
      is_refused = is_refused || HOLDS_NEWEST(b) && REPORTS(b, applied[a]) && !MATCHES(a, b, applied[a]);
#endif
#ifndef NO_DIGEST_CHECK
      for (i : 0 .. MAX_INDEX) {
        is_refused = is_refused || REPORTS(a, i) && REPORTS(b, i) && MATCHES(a, b, i) && IS_FOREIGN(a, i) != IS_FOREIGN(b, i)
      }
#endif
    }
  }
}

// The leader continues the log of a follower from any matching entry that both still have, and otherwise sends a snapshot.
inline check_leader() {
  for (a : 1 .. 2) { assert(keeps_applied || MATCHES(a, leader, applied[a]) && !IS_FOREIGN(leader, applied[a])) }
  assert(keeps_applied || !IS_FOREIGN(leader, applied[leader]));
  for (a : 0 .. 2) {
    assert(replicas_agree || applied[a] < BASE(leader) || MATCHES(a, leader, applied[a]));
    for (i : 0 .. MAX_INDEX) {
      assert(replicas_agree || i < BASE(leader) || i < applied[a] || !MATCHES(a, leader, i) || IS_FOREIGN(a, i) == IS_FOREIGN(leader, i))
    }
  }
}

init {
  byte term, leader, commit, newest, a, b, i;
  bool is_replaced, is_refused;
  run_raft();
  atomic {
    term = 0; leader = 0; commit = 0;
    if :: is_replaced = true; replace_directory() :: skip fi;
    d_step { compare_directories(); skip };
    assert(accepts_own || is_replaced || !is_refused);
    choose_pair(leader, b);
    if :: !is_refused && MAY_ELECT(b, leader) -> check_leader() :: else fi
  }
}
