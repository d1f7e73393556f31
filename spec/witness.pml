// One compute node that proves its freshness by asking the witnesses, and three controllers, each of which is
// a witness and may be elected. Every view of the cluster state may lag, every process may pause or die, and
// a deposed controller keeps running. The network may refuse a connection to a running process, and Kubernetes may
// delete the pod of one. A port is free only once its process has exited. No step reads a clock.
//
// variant NO_ALL_WITNESSES violates read_is_fresh
// variant NO_FENCE_CHECK violates read_is_fresh
// variant NO_NEW_CHECK violates read_is_fresh
// variant NO_LEADER_IN_SET violates read_is_fresh
// variant NO_REVOCATION violates read_is_fresh
// variant NO_OWN_REVOCATION violates read_is_fresh
// variant NO_EVIDENCE_OF_EXIT violates read_is_fresh
// variant NO_HOST_CHECK violates read_is_fresh
// variant EARLY_EXIT_RECORD violates read_is_fresh
// variant ABSENT_POD_IS_EXIT violates read_is_fresh
// variant NO_NODE_RECHECK violates read_is_fresh
// variant NO_OWN_ENTRY violates read_is_fresh

#define CONTROLLER_COUNT 3
#define SET_COUNT 2
#define NONE 3

#define UNREGISTERED 0
#define SERVING 1
#define SEALING 2
#define RECOVERED 3

#define BIT(index) (1 << (index))

bool read_is_fresh;

// The cluster state. members is 0 without a set. Once the node is RECOVERED, a successor may commit.
byte state, set_id, members, leader = NONE;

// By controller. view is the state of the node in its view. Witnesses refuse the sets up to revoked_id.
byte view[CONTROLLER_COUNT], revoked_id[CONTROLLER_COUNT], dead_mask;
// What the leader knows: the current set is unusable; no node that it listed uses it; it listed the node.
bool is_set_revoked, are_nodes_informed, is_node_listed;

// The set in the view of the node.
byte node_set_id, node_members, node_revoked_id;
bool is_node_dead;
// The check in flight, and the one read.
byte check_id, check_members, confirmed_mask;
bool has_arrived, is_stale;

inline forget_revocation() { is_set_revoked = false; are_nodes_informed = false; is_node_listed = false }

#define c _pid
#define IS_ALIVE (!(dead_mask & BIT(c)))
// A compare-and-swap needs the last version. The writer sees its own update only in a later step.
#define CAN_UPDATE (IS_ALIVE && leader == c && view[c] == state)
#define IS_MEMBER (members & BIT(c))

#ifdef NO_NODE_RECHECK
#define NO_NODE_USES_SET are_nodes_informed
#else
#define NO_NODE_USES_SET (are_nodes_informed && (is_node_listed || state == UNREGISTERED))
#endif

#if defined(NO_REVOCATION)
#define CAN_REPLACE true
#elif defined(NO_OWN_REVOCATION)
#define CAN_REPLACE (members == 0 || IS_MEMBER || is_set_revoked || NO_NODE_USES_SET)
#else
#define CAN_REPLACE (members == 0 || is_set_revoked || NO_NODE_USES_SET)
#endif

// A controller that shuts down stops responding, and then records its exit in storage.
#ifdef EARLY_EXIT_RECORD
#define HAS_EXIT_RECORD true
#else
#define HAS_EXIT_RECORD (!IS_ALIVE)
#endif

// A process on the member's host listens on the member's port, and is reached at the member's address. On another
// host that has been given the same address, the port is always free.
#ifdef NO_HOST_CHECK
#define IS_ADDRESS_TAKEN_OVER true
#else
#define IS_ADDRESS_TAKEN_OVER (!IS_ALIVE)
#endif

// The same evidence, or the kubelet's report that the node's container has terminated.
#ifdef ABSENT_POD_IS_EXIT
#define IS_NODE_EXIT_CONFIRMED true
#else
#define IS_NODE_EXIT_CONFIRMED is_node_dead
#endif

inline replace_set(next_members) {
  set_id = (next_members != 0 -> set_id + 1 : set_id); members = next_members; forget_revocation()
}

active [CONTROLLER_COUNT] proctype Controller() {
  do
  :: d_step { IS_ALIVE && view[c] < state -> view[c]++ }
  :: d_step { IS_ALIVE && dead_mask == 0 -> dead_mask = BIT(c) }
  :: d_step { IS_ALIVE && leader != c && view[c] == state -> leader = c; forget_revocation() }

  :: d_step { CAN_UPDATE && state == UNREGISTERED -> state = SERVING }
  :: d_step { CAN_UPDATE && state == SERVING -> state = SEALING }
  :: d_step {
#ifndef NO_LEADER_IN_SET
       (members == 0 || IS_MEMBER) &&
#endif
       CAN_UPDATE && state == SEALING -> state = RECOVERED
     }
  :: d_step { CAN_UPDATE && CAN_REPLACE && members != 0 -> replace_set(0) }
  :: d_step { CAN_UPDATE && CAN_REPLACE && set_id < SET_COUNT && c < 2 -> replace_set(BIT(c) | BIT(c + 1)) }

  // The leader's revocation reaches this member, which may be the leader itself.
  :: d_step { leader != NONE && IS_MEMBER && IS_ALIVE -> revoked_id[c] = set_id; is_set_revoked = true }
  :: d_step { leader != NONE && IS_MEMBER && (HAS_EXIT_RECORD || IS_ADDRESS_TAKEN_OVER) -> is_set_revoked = true }
#ifdef NO_EVIDENCE_OF_EXIT
  :: d_step { leader != NONE && IS_MEMBER -> is_set_revoked = true } // a timeout and a refusal are always possible
#endif

  :: d_step { // the witness responds
#ifndef NO_FENCE_CHECK
       view[c] == SERVING &&
#endif
       IS_ALIVE && (check_members & BIT(c)) && check_id > revoked_id[c] -> confirmed_mask = confirmed_mask | BIT(c)
     }
  od
}

active proctype Node() {
  do
  :: d_step {
#ifndef NO_OWN_ENTRY
       state != UNREGISTERED &&
#endif
       check_members == 0 && node_set_id < set_id && members != 0 -> node_set_id = set_id; node_members = members
     }
  :: d_step { !is_node_dead -> is_node_dead = true; node_set_id = SET_COUNT; node_members = 0 }

  // If no member responds, the leader informs every node of its view.
  :: d_step { leader != NONE && members != 0 && state == UNREGISTERED -> are_nodes_informed = true }
  :: d_step {
       leader != NONE && members != 0 && state != UNREGISTERED && !is_node_dead ->
       node_revoked_id = set_id; are_nodes_informed = true; is_node_listed = true
     }
  :: d_step {
       leader != NONE && members != 0 && state != UNREGISTERED && IS_NODE_EXIT_CONFIRMED ->
       are_nodes_informed = true; is_node_listed = true
     }

  :: d_step {
       !has_arrived && !is_node_dead && state != UNREGISTERED ->
       has_arrived = true; is_stale = state == RECOVERED
     }
  :: d_step { // the check that responds to the read starts
#ifndef NO_NEW_CHECK
       has_arrived &&
#endif
       !is_node_dead && check_members == 0 && node_members != 0 && node_set_id > node_revoked_id ->
       check_id = node_set_id; check_members = node_members
     }
#ifdef NO_ALL_WITNESSES
  :: d_step { has_arrived && confirmed_mask != 0 -> assert(read_is_fresh || !is_stale) }
#else
  :: d_step { has_arrived && confirmed_mask != 0 && confirmed_mask == check_members -> assert(read_is_fresh || !is_stale) }
#endif
  od
}
