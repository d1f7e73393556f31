// The latest cut of two logs, whose nodes may stop at any time and are never sealed. The reader decides the prepared transactions as
// a recovery would. Transactions 0 and 1 prepare on both nodes, and on node 0 the second depends on the first. A record is
// visible with one copy, and durable with two. A node that refuses a transaction never prepares it.
//
// variant NO_STABLE_ROUND violates cut_is_closed
// variant NO_DEPENDENCY violates included_commits
// variant OWN_VOTE_ONLY violates included_commits
// variant OUTCOMES_ONLY violates acknowledged_is_included

#define ABSENT 0
#define VISIBLE 1
#define DURABLE 2
#define COMMITTED 3
#define REFUSED 4
#define RECORD(node, transaction) record[2 * (node) + (transaction)]
#define SEEN(node, transaction) seen[2 * (node) + (transaction)]
#define IS_DURABLE(state) ((state) == DURABLE || (state) == COMMITTED)
#define HAS_VOTES(transaction) (IS_DURABLE(RECORD(0, transaction)) && IS_DURABLE(RECORD(1, transaction)))
#define HAS_COMMITTED(transaction) (HAS_VOTES(0) && HAS_VOTES(transaction))

// Assertion names. They stay false, and only label the verifier's message.
bool acknowledged_is_included, included_commits, cut_is_closed;

// has_reader is a commit on node 0 alone that has read the result of transaction 0.
byte record[4];
bool has_reader, is_included[2];

#define ADVANCE(node, transaction) \
     d_step { RECORD(node, transaction) == ABSENT && ((node) == 1 || (transaction) == 0 || RECORD(0, 0) % REFUSED != ABSENT) -> RECORD(node, transaction) = VISIBLE } \
  :: d_step { RECORD(node, transaction) == VISIBLE -> RECORD(node, transaction) = DURABLE } \
  :: d_step { RECORD(node, transaction) == DURABLE && HAS_COMMITTED(transaction) && ((node) == 1 || (transaction) == 0 || RECORD(0, 0) == COMMITTED) -> \
       RECORD(node, transaction) = COMMITTED } \
  :: d_step { RECORD(node, transaction) == ABSENT -> RECORD(node, transaction) = REFUSED; assert(included_commits || !is_included[1] && !is_included[transaction]) }

active proctype Nodes() {
  do
  :: ADVANCE(0, 0) :: ADVANCE(0, 1) :: ADVANCE(1, 0) :: ADVANCE(1, 1)
  :: has_reader = (RECORD(0, 0) == COMMITTED)
  od
}

#define READ(node, transaction) \
  next = (RECORD(node, transaction) == DURABLE -> VISIBLE : RECORD(node, transaction) % REFUSED); \
  has_changed = has_changed || SEEN(node, transaction) != next; SEEN(node, transaction) = next
#define HAS_OUTCOME(transaction) (SEEN(0, transaction) == COMMITTED || SEEN(1, transaction) == COMMITTED)
#if defined(OUTCOMES_ONLY)
#define IS_PREPARED(transaction) false
#elif defined(OWN_VOTE_ONLY)
#define IS_PREPARED(transaction) (SEEN(0, transaction) != ABSENT)
#else
#define IS_PREPARED(transaction) (SEEN(0, transaction) != ABSENT && SEEN(1, transaction) != ABSENT)
#endif
#ifdef NO_DEPENDENCY
#define HAS_DEPENDENCY true
#else
#define HAS_DEPENDENCY is_included[0]
#endif
// A transaction that the cut includes must be in the part of each log that was read.
#define IS_WHOLE(transaction) (!is_included[transaction] || SEEN(0, transaction) != ABSENT && SEEN(1, transaction) != ABSENT)

active proctype Reader() {
  byte seen[4], next;
  bool is_acknowledged[2], has_changed, has_seen_reader;
  d_step { is_acknowledged[0] = HAS_COMMITTED(0); is_acknowledged[1] = HAS_COMMITTED(1) }
  do
  :: d_step { has_changed = false; READ(1, 0); READ(1, 1) }
     d_step { READ(0, 0); READ(0, 1); has_changed = has_changed || has_seen_reader != has_reader; has_seen_reader = has_reader }
#ifdef NO_STABLE_ROUND
     break
#else
     if :: !has_changed -> break :: else fi
#endif
  od;
  atomic {
    is_included[0] = HAS_OUTCOME(0) || IS_PREPARED(0);
    is_included[1] = HAS_OUTCOME(1) || IS_PREPARED(1) && HAS_DEPENDENCY;
    assert(acknowledged_is_included || is_included[0] >= is_acknowledged[0] && is_included[1] >= is_acknowledged[1]);
#ifndef OWN_VOTE_ONLY
    assert(cut_is_closed || IS_WHOLE(0) && IS_WHOLE(1) && (!has_seen_reader || is_included[0]))
#endif
  }
}
