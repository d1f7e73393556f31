// Moves, splits and merges of two keys among three nodes, with chained failures, regrants, node removal,
// and intents and handoffs that can arrive again at any later time.
//
// An epoch names one assignment of one range. A record is appended and made durable in one step, which
// fails on a sealed node (see seal.pml). In place of values, each copy of a range has a mask of the keys
// for which it holds the latest acknowledged write.
//
// variant NO_DURABLE_RELEASE violates write_follows_latest
// variant NO_DURABLE_ACQUIRE violates contents_are_available
// variant NO_ACQUIRE_ONCE violates write_follows_latest
// variant NO_SUPERSEDED_CHECK violates write_follows_latest
// variant NO_BINDING_DECLINE violates contents_are_available
// variant NO_SEAL_BEFORE_REGRANT violates write_follows_latest
// variant NO_FINAL_BEFORE_REGRANT violates write_follows_latest
// variant NO_INTENT_FROM_FINAL violates contents_are_available
// variant NO_RELEASE_RETENTION violates contents_are_available
// variant NO_RETENTION_ACROSS_REGRANT violates contents_are_available
// variant NO_INTENT_CHECK_FOR_REMOVAL violates contents_are_available

#define NODE_COUNT 3
#define MAX_SEAL_COUNT 2
#define INTENT_COUNT 2
#define EPOCH_COUNT 6
#define BOTH_KEYS 3
#define NONE 7

#define LIVE 0
#define RECOVERED 1
#define REMOVED 2

// States of an entry in the owner's table of acquisitions.
#define REMEMBERED 1
#define PRUNED 2

#define ACCEPTED 1
#define DECLINED 2

bool write_follows_latest, contents_are_available;

typedef Assignment {
  // The cluster state. source is NONE unless the range is pending.
  unsigned keys : 2; unsigned owner : 3; unsigned source : 3 = NONE; unsigned source_epoch : 3;
  // The owner's log.
  unsigned is_owned : 1; unsigned owned_latest : 2; unsigned acquisition : 2;
  // The release that the intent's source retains.
  unsigned releaser : 3 = NONE; unsigned released_latest : 2;
  // The handoff in the network.
  unsigned is_sent : 1; unsigned sent_latest : 2
}
Assignment range[EPOCH_COUNT];

// An intent has one or two inputs and one or two outputs; with one, both fields are equal.
typedef Intent { byte source; byte low_input; byte high_input; byte low_output; byte high_output; byte decision }
Intent intent[INTENT_COUNT];

byte current_epoch[2], status[NODE_COUNT], seal_count, epoch_count = 1, intent_count;
bool is_intent_open; // the cluster state holds intent[intent_count - 1]
hidden byte cursor, latest;

#define OPEN intent[intent_count - 1]
#define FIRST_KEY(epoch) (range[epoch].keys & 1 -> 0 : 1)
#define EPOCH_AT(epoch) current_epoch[FIRST_KEY(epoch)]
#define IS_CURRENT(epoch) (range[epoch].keys != 0 && EPOCH_AT(epoch) == epoch)
#define IS_INPUT(epoch) (is_intent_open && (OPEN.low_input == epoch || OPEN.high_input == epoch))
#define IS_SETTLED(epoch) (range[epoch].source == NONE && status[range[epoch].owner] == LIVE)
#define CAN_PLAN(output_count) (!is_intent_open && intent_count < INTENT_COUNT && epoch_count + output_count <= EPOCH_COUNT)

inline select_live_node(node) {
  if :: status[0] == LIVE -> node = 0 :: status[1] == LIVE -> node = 1 :: status[2] == LIVE -> node = 2 fi
}

inline add_assignment(key_mask) { range[epoch_count].keys = key_mask; select_live_node(range[epoch_count].owner); epoch_count++ }

inline publish(epoch) {
  if :: range[epoch].keys & 1 -> current_epoch[0] = epoch :: else fi;
  if :: range[epoch].keys & 2 -> current_epoch[1] = epoch :: else fi
}

inline record_intent(low, high, output_count) {
  intent_count++; is_intent_open = true;
  OPEN.source = range[low].owner; OPEN.low_input = low; OPEN.high_input = high;
  OPEN.low_output = epoch_count - output_count; OPEN.high_output = epoch_count - 1
}

inline complete_output(epoch) {
  publish(epoch);
  if :: range[epoch].owner != OPEN.source -> range[epoch].source = OPEN.source; range[epoch].source_epoch = epoch :: else fi
}

inline send_handoff(epoch, contents) { range[epoch].is_sent = 1; range[epoch].sent_latest = contents & range[epoch].keys }

inline apply_output(node, epoch) {
  if
  :: range[epoch].owner == node -> range[epoch].is_owned = 1; range[epoch].owned_latest = latest & range[epoch].keys
  :: else -> range[epoch].releaser = node; range[epoch].released_latest = latest & range[epoch].keys; send_handoff(epoch, latest)
  fi
}

// The owner of one epoch, and the controller's handling of it.
active [EPOCH_COUNT] proctype Range() {
#define R range[_pid]
#define SOURCE range[R.source_epoch]
  do
  :: d_step { // an acknowledged write to every key of the range
       R.is_owned && status[R.owner] == LIVE ->
       assert(write_follows_latest || R.owned_latest == R.keys);
       for (cursor : 0 .. EPOCH_COUNT - 1) {
         range[cursor].owned_latest = range[cursor].owned_latest & ~R.keys;
         range[cursor].released_latest = range[cursor].released_latest & ~R.keys;
         range[cursor].sent_latest = range[cursor].sent_latest & ~R.keys
       }
       R.owned_latest = R.keys
     }

  // acquireOnce. An entry is pruned under a view that supersedes it, and views only advance.
#if defined(NO_ACQUIRE_ONCE)
#define IS_NEW (R.acquisition != PRUNED)
#elif defined(NO_SUPERSEDED_CHECK)
#define IS_NEW (R.acquisition != REMEMBERED)
#else
#define IS_NEW (R.acquisition == 0)
#endif
  :: d_step {
       R.is_sent && IS_NEW && !R.is_owned && status[R.owner] == LIVE ->
       R.is_owned = 1; R.owned_latest = R.sent_latest; R.acquisition = REMEMBERED
     }
  :: d_step { R.acquisition == REMEMBERED && status[R.owner] == LIVE && EPOCH_AT(_pid) > _pid -> R.acquisition = PRUNED }

  // PruneReleases
#if defined(NO_RELEASE_RETENTION)
#define CAN_FORGET (EPOCH_AT(_pid) >= _pid)
#elif defined(NO_RETENTION_ACROSS_REGRANT)
#define CAN_FORGET (EPOCH_AT(_pid) > _pid)
#else
#define CAN_FORGET (EPOCH_AT(_pid) >= _pid && (range[EPOCH_AT(_pid)].source != R.releaser || range[EPOCH_AT(_pid)].source_epoch != _pid))
#endif
  :: d_step { R.releaser != NONE && status[R.releaser] == LIVE && CAN_FORGET -> R.releaser = NONE; R.released_latest = 0 }

  :: d_step { // the controller fetches a pending range from a release or a final checkpoint, and sends it
       IS_CURRENT(_pid) && R.source != NONE ->
       assert(contents_are_available || status[R.source] != REMOVED &&
              (SOURCE.releaser == R.source || SOURCE.owner == R.source && SOURCE.is_owned));
       latest = (SOURCE.releaser == R.source -> SOURCE.released_latest : SOURCE.owned_latest); send_handoff(_pid, latest)
     }
#ifdef NO_DURABLE_ACQUIRE
  :: d_step { IS_CURRENT(_pid) && R.source != NONE && R.is_sent -> R.source = NONE; R.source_epoch = 0 }
#else
  :: d_step { IS_CURRENT(_pid) && R.source != NONE && R.acquisition != 0 -> R.source = NONE; R.source_epoch = 0 }
#endif

  // Regrant: from the owner's final checkpoint if that holds the range, else from the same source.
#ifdef NO_SEAL_BEFORE_REGRANT
#define CAN_REGRANT (status[R.owner] != LIVE || R.source != NONE && !R.is_owned)
#else
#define CAN_REGRANT (status[R.owner] != LIVE)
#endif
#ifdef NO_FINAL_BEFORE_REGRANT
#define IS_IN_FINAL (R.source == NONE)
#else
#define IS_IN_FINAL (R.is_owned && status[R.owner] == RECOVERED)
#endif
  :: atomic {
       IS_CURRENT(_pid) && CAN_REGRANT && !IS_INPUT(_pid) && epoch_count < EPOCH_COUNT ->
       assert(contents_are_available || IS_IN_FINAL || R.source != NONE);
       range[epoch_count].source = (IS_IN_FINAL -> R.owner : R.source);
       range[epoch_count].source_epoch = (IS_IN_FINAL -> _pid : R.source_epoch);
       add_assignment(R.keys); publish(epoch_count - 1); R.source = NONE; R.source_epoch = 0
     }

  :: atomic { IS_CURRENT(_pid) && IS_SETTLED(_pid) && CAN_PLAN(1) -> add_assignment(R.keys); record_intent(_pid, _pid, 1) }
  :: atomic {
       IS_CURRENT(_pid) && IS_SETTLED(_pid) && CAN_PLAN(2) && R.keys == BOTH_KEYS ->
       add_assignment(1); add_assignment(2); record_intent(_pid, _pid, 2)
     }
  :: atomic {
       IS_CURRENT(_pid) && IS_SETTLED(_pid) && CAN_PLAN(1) && R.keys == 1 &&
       IS_SETTLED(current_epoch[1]) && range[current_epoch[1]].owner == R.owner ->
       add_assignment(BOTH_KEYS); record_intent(_pid, current_epoch[1], 1)
     }
  od
}

// The source's handling of one intent, and the controller's completion of it.
active [INTENT_COUNT] proctype Reshape() {
#define number (_pid - EPOCH_COUNT)
#define I intent[number]
#define HAS_INPUTS (number < intent_count && range[I.low_input].is_owned && range[I.high_input].is_owned)
#define IS_OPEN (is_intent_open && number == intent_count - 1)
#ifdef NO_BINDING_DECLINE
#define IS_UNDECIDED (I.decision != ACCEPTED)
#else
#define IS_UNDECIDED (I.decision == 0)
#endif
#ifdef NO_INTENT_FROM_FINAL
#define HAS_APPLIED false
#else
#define HAS_APPLIED (range[I.low_output].releaser == I.source || range[I.low_output].owner == I.source && range[I.low_output].is_owned)
#endif
  do
  :: d_step {
       HAS_INPUTS && IS_UNDECIDED && status[I.source] == LIVE ->
       latest = range[I.low_input].owned_latest | range[I.high_input].owned_latest;
       range[I.low_input].is_owned = 0; range[I.low_input].owned_latest = 0;
       range[I.high_input].is_owned = 0; range[I.high_input].owned_latest = 0;
       apply_output(I.source, I.low_output); apply_output(I.source, I.high_output); I.decision = ACCEPTED
     }
#ifdef NO_DURABLE_RELEASE
  :: d_step { HAS_INPUTS && IS_UNDECIDED && status[I.source] != LIVE -> latest = range[I.low_input].owned_latest; send_handoff(I.low_output, latest) }
#endif
  :: d_step { IS_OPEN && I.decision == 0 -> I.decision = DECLINED; is_intent_open = false }
  :: d_step { IS_OPEN && I.decision == ACCEPTED -> complete_output(I.low_output); complete_output(I.high_output); is_intent_open = false }
  :: d_step {
       IS_OPEN && status[I.source] == RECOVERED ->
       if :: HAS_APPLIED -> complete_output(I.low_output); complete_output(I.high_output) :: else fi;
       is_intent_open = false
     }
  od
}

active [NODE_COUNT] proctype Failure() {
#define node (_pid - EPOCH_COUNT - INTENT_COUNT)
#define IS_NAMED_BY(epoch) (range[epoch].owner == node || range[epoch].source == node)
#ifdef NO_INTENT_CHECK_FOR_REMOVAL
#define IS_IN_INTENT (is_intent_open && OPEN.source == node)
#else
#define IS_IN_INTENT (is_intent_open && (OPEN.source == node || IS_NAMED_BY(OPEN.low_output) || IS_NAMED_BY(OPEN.high_output)))
#endif
  do
  :: d_step { range[0].keys != 0 && status[node] == LIVE && seal_count < MAX_SEAL_COUNT -> status[node] = RECOVERED; seal_count++ }
  :: d_step {
       status[node] == RECOVERED && !IS_NAMED_BY(current_epoch[0]) && !IS_NAMED_BY(current_epoch[1]) && !IS_IN_INTENT ->
       status[node] = REMOVED
     }
  od
}

// Node 0 starts with both keys at epoch 0.
active proctype Start() {
  d_step { range[0].keys = BOTH_KEYS; range[0].is_owned = 1; range[0].owned_latest = BOTH_KEYS }
}
