// One ordered sequence on three nodes. The owner of one key is its allocator. Nodes 0 and 1 each run one transaction that takes one
// value; node 2 takes values only as the allocator. The key moves once or fails over once. A sealed node keeps running, every view
// may lag, and no step reads a clock.
//
// variant NO_RESERVATION violates values_are_distinct
// variant NO_OWNER_CHECK violates values_are_ordered
// variant NO_ANNOUNCEMENT violates values_are_ordered
// variant NO_VIEW_CHECK violates values_are_ordered
// variant NO_NEW_CALL violates values_are_ordered
// variant NO_COMMIT_PROOF violates values_are_ordered

#define NODE_COUNT 3
#define SUCCESSOR 2
#define RESERVATION_SIZE 2
#define MAX_VALUE 6

bool values_are_distinct, values_are_ordered;

// The counter's row, and the ownership. Only node 0 is ever sealed.
byte stored, owner;
bool is_sealed;
// By node. knows_seal is its view, and is_informed says that it has responded to the successor's announcement.
byte last[NODE_COUNT], reserved[NODE_COUNT];
bool knows_seal[NODE_COUNT], is_informed[NODE_COUNT];

byte highest_committed, committed_mask;

#ifdef NO_ANNOUNCEMENT
#define IS_ANNOUNCED true
#else
#define IS_ANNOUNCED (is_informed[1] && (is_sealed || is_informed[0]))
#endif

#ifdef NO_OWNER_CHECK
#define HAS_TENURE(node) (node == 0 || node == owner && IS_ANNOUNCED)
#else
#define HAS_TENURE(node) (node == 0 && (owner == 0 || is_sealed) || node == SUCCESSOR && owner == SUCCESSOR && IS_ANNOUNCED)
#endif

#ifdef NO_RESERVATION
#define HAS_VALUE(node) (last[node] < MAX_VALUE)
#else
#define HAS_VALUE(node) (last[node] < reserved[node])
#endif

#ifdef NO_VIEW_CHECK
#define IS_REPLY_ACCEPTED true
#else
#define IS_REPLY_ACCEPTED (allocator != 0 || !knows_seal[_pid])
#endif

#ifdef NO_COMMIT_PROOF
#define CAN_COMMIT true
#else
#define CAN_COMMIT (_pid != 0 || !is_sealed)
#endif

inline commit_value(committed, lower_bound) {
  assert(values_are_distinct || !(committed_mask & (1 << committed)));
#ifndef NO_RESERVATION
  assert(values_are_ordered || committed > lower_bound);
#endif
  committed_mask = committed_mask | (1 << committed);
  highest_committed = (committed > highest_committed -> committed : highest_committed)
}

active [2] proctype Coordinator() {
  bool has_arrived;
  byte bound, value, allocator;
  do
  :: d_step { !has_arrived -> has_arrived = true; bound = highest_committed }
  :: d_step { value == 0 && allocator == 0 -> allocator = SUCCESSOR }
  :: d_step { // the allocator serves the call
#ifndef NO_NEW_CALL
       has_arrived &&
#endif
       value == 0 && HAS_TENURE(allocator) && HAS_VALUE(allocator) -> last[allocator]++; value = last[allocator]
     }
  :: d_step { value != 0 -> value = 0 } // the reply is lost or rejected
  :: d_step { value != 0 && last[allocator] == value -> last[allocator]--; value = 0 } // an unused value is returned
  :: has_arrived && value != 0 && IS_REPLY_ACCEPTED -> break
  od;
  atomic { CAN_COMMIT -> commit_value(value, bound) }
}

inline reserve_values(node) { last[node] = (reserved[node] == stored -> last[node] : stored); stored = stored + RESERVATION_SIZE; reserved[node] = stored }

active proctype Cluster() {
  do
  :: d_step { stored < MAX_VALUE && !(owner == 0 && is_sealed) -> reserve_values(owner) }
  :: d_step { owner == 0 && !is_sealed -> is_sealed = true }
  :: d_step { owner == 0 -> owner = SUCCESSOR }
  :: d_step { is_sealed -> knows_seal[1] = true }
  :: d_step { owner == SUCCESSOR && !is_sealed -> is_informed[0] = true }
  :: d_step { owner == SUCCESSOR -> is_informed[1] = true; knows_seal[1] = is_sealed }
  :: d_step { HAS_TENURE(SUCCESSOR) && HAS_VALUE(SUCCESSOR) -> last[SUCCESSOR]++; commit_value(last[SUCCESSOR], highest_committed) }
  od
}
