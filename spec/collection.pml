// File collection while one range is rewritten, checkpointed, moved between two nodes and recovered.
// Sets of files are bit masks. The range refers to one file, which a flush or compaction replaces;
// replacing it writes no record, so replay derives other files than the running node uses.
//
// variant NO_UPLOAD_WATERMARK violates needed_files_exist
// variant NO_UNFINISHED_IN_WATERMARK violates needed_files_exist
// variant NO_SINGLE_VERSION violates needed_files_exist
// variant NO_LOG_TAIL violates needed_files_exist
// variant NO_EPOCH_COMPARISON violates needed_files_exist
// variant NO_TRUNCATION_RECHECK violates needed_files_exist
// variant NO_RELEASE_IN_CHECKPOINT violates needed_files_exist
// variant NO_SENT_FILES violates needed_files_exist

#define FILES_PER_NODE 2
#define MOVE_COUNT 2
#define NONE 2
#define FILE(node, sequence) (1 << ((node) * FILES_PER_NODE + (sequence)))
#define FILES_BELOW(node, sequence) (FILE(node, sequence) - FILE(node, 0))

#define LIVE 0
#define SEALED 1
#define RECOVERED 2

bool needed_files_exist;

// A checkpoint with the log after it. listed and tail are the files that each refers to. replay_owned
// and replay_released are the files that a replay of both would derive. epochs is the set of epochs
// under which the checkpoint has the range.
typedef Checkpoint { byte listed; byte tail; byte replay_owned; byte replay_released; byte watermark; byte epochs }
Checkpoint written[2], recorded[2];

// The memory of the running nodes.
// Node 0 starts with the range, in a file that no checkpoint lists yet.
byte owned[2] = { 1, 0 };
byte file_count[2] = { 1, 0 };
byte released[2], upload[2];
// An epoch is one bit. Each release and each failover takes the next.
byte owned_epoch[2] = { 1, 0 };
byte released_epoch[2];

// The cluster state: the pending range is on its way from source to the other node.
byte status[2], source = NONE, move_count;
// holder has the contents under held_epoch: the source of a pending range, else the owner.
byte epoch = 1, holder, held_epoch = 1;
byte sent_files;
bool is_acquired;

// The collector. unread_tail is what the logs held when it read the cluster state: a later read only adds.
bool is_truncated[2];
byte marked, candidates, unread_tail[2], unread_mask;
// The files that a finished marking condemns. They may be deleted at any later time.
byte garbage;

#define n _pid
#define other (1 - _pid)
#define WATERMARK(node) (status[node] == RECOVERED -> FILES_PER_NODE : recorded[node].watermark)
#ifdef NO_UPLOAD_WATERMARK
#define CANDIDATES (FILES_BELOW(0, file_count[0]) | FILES_BELOW(1, file_count[1]))
#else
#define CANDIDATES (FILES_BELOW(0, WATERMARK(0)) | FILES_BELOW(1, WATERMARK(1)))
#endif

// What a node serves, what a replay of its log would open, and a handoff that can still be acquired.
#define NEEDED_BY(node) ((status[node] == LIVE -> owned[node] : 0) | recorded[node].replay_owned | \
                         (source == node && !is_acquired -> recorded[node].replay_released | released[node] | sent_files : 0))

inline copy_checkpoint(target, origin) {
  target.listed = origin.listed; target.tail = origin.tail; target.replay_owned = origin.replay_owned;
  target.replay_released = origin.replay_released; target.watermark = origin.watermark; target.epochs = origin.epochs
}

inline log_release(checkpoint) {
  checkpoint.replay_released = checkpoint.replay_owned; checkpoint.replay_owned = 0;
#ifndef NO_SENT_FILES
  checkpoint.tail = checkpoint.tail | owned[n]
#endif
}

inline log_acquire(checkpoint, files) { checkpoint.replay_owned = files; checkpoint.tail = checkpoint.tail | files }

inline acquire(files) {
  owned_epoch[n] = epoch;
  owned[n] = files; log_acquire(written[n], owned[n]); log_acquire(recorded[n], owned[n]); is_acquired = true; sent_files = 0
}

active [2] proctype Node() {
  do
  :: d_step { status[n] == LIVE && owned[n] && !upload[n] && file_count[n] < FILES_PER_NODE -> upload[n] = FILE(n, file_count[n]); file_count[n]++ }
  :: d_step { status[n] == LIVE && upload[n] -> owned[n] = (owned[n] -> upload[n] : 0); upload[n] = 0 }
  :: d_step { // Flush
       status[n] == LIVE ->
       written[n].replay_owned = owned[n]; written[n].replay_released = released[n]; written[n].tail = 0;
       written[n].epochs = owned_epoch[n] | released_epoch[n];
#ifdef NO_RELEASE_IN_CHECKPOINT
       written[n].listed = owned[n];
#else
       written[n].listed = owned[n] | released[n];
#endif
#ifdef NO_UNFINISHED_IN_WATERMARK
       written[n].watermark = file_count[n]
#else
       written[n].watermark = file_count[n] - (upload[n] -> 1 : 0)
#endif
     }
  :: d_step { // the controller records the checkpoint, and the slots below it are deleted
       status[n] == LIVE -> copy_checkpoint(recorded[n], written[n]); is_truncated[n] = (unread_tail[n] != 0)
     }

  :: d_step {
       status[n] == LIVE && owned[n] && source == NONE && status[other] == LIVE && move_count < MOVE_COUNT ->
       log_release(written[n]); log_release(recorded[n]);
       released[n] = owned[n]; sent_files = owned[n]; owned[n] = 0; source = n; move_count++;
       epoch = epoch << 1; released_epoch[n] = epoch; owned_epoch[n] = 0
     }
  :: d_step { source == n && status[n] == LIVE -> held_epoch = epoch } // the controller records the release
  :: d_step { status[n] == LIVE && source == other && !is_acquired && sent_files -> acquire(sent_files) }
  :: d_step { status[n] == LIVE && source == other && !is_acquired && status[other] == RECOVERED -> acquire(recorded[other].replay_released) }
  :: d_step { source == other && is_acquired -> source = NONE; is_acquired = false; holder = n; held_epoch = epoch }
  :: d_step { status[n] == LIVE && source != n && released[n] -> released[n] = 0; released_epoch[n] = 0 }

  // One node fails. Its final checkpoint lists what replay derives, and the files that it sent.
  :: d_step { status[n] == LIVE && status[other] == LIVE -> status[n] = SEALED; upload[n] = 0; owned[n] = 0; owned_epoch[n] = 0; released_epoch[n] = 0 }
  :: d_step {
       status[n] == SEALED ->
       status[n] = RECOVERED; recorded[n].listed = recorded[n].replay_owned | recorded[n].replay_released; recorded[n].tail = 0;
       recorded[n].epochs = 0;
#ifndef NO_SENT_FILES
       recorded[n].listed = recorded[n].listed | released[n];
#endif
       copy_checkpoint(written[n], recorded[n]); is_truncated[n] = (unread_tail[n] != 0)
     }
  :: d_step { // failover
       status[n] == RECOVERED && recorded[n].replay_owned && source == NONE ->
       recorded[n].replay_released = recorded[n].replay_owned; recorded[n].replay_owned = 0; source = n; epoch = epoch << 1
     }
  :: d_step { // removal
       status[n] == RECOVERED && !recorded[n].replay_owned && source != n ->
       recorded[n].listed = 0; recorded[n].replay_released = 0; released[n] = 0
     }

  // ListFiles for this node.
  :: d_step { unread_mask & (1 << n) && !is_truncated[n] -> marked = marked | unread_tail[n]; unread_tail[n] = 0; unread_mask = unread_mask & ~(1 << n) }
#ifdef NO_TRUNCATION_RECHECK
  :: d_step { unread_mask & (1 << n) && is_truncated[n] -> unread_tail[n] = 0; is_truncated[n] = false; unread_mask = unread_mask & ~(1 << n) }
#endif
  od
}

// One sweep. A sweep that finds a log truncated deletes nothing. Sweeps share no state, so one covers all.
active proctype Collector() {
  d_step {
    marked = recorded[0].listed | recorded[1].listed; candidates = CANDIDATES; unread_mask = 3;
#ifndef NO_LOG_TAIL
#ifdef NO_EPOCH_COMPARISON
    unread_tail[holder] = (recorded[holder].epochs -> 0 : recorded[holder].tail)
#else
    unread_tail[holder] = (recorded[holder].epochs & held_epoch -> 0 : recorded[holder].tail)
#endif
#endif
  }
  d_step {
    unread_mask == 0 ->
#ifdef NO_SINGLE_VERSION
    candidates = CANDIDATES;
#endif
    garbage = candidates & ~marked; candidates = 0; marked = 0
  }
  do :: assert(needed_files_exist || ((NEEDED_BY(0) | NEEDED_BY(1)) & garbage) == 0) od
}
