// Two commands add snapshots to one backup and delete what the retained snapshots do not need. Each may stop at any step.
// The cluster uses one file at a time, and never returns to an earlier one. The manifest retains only its last snapshot.
//
// variant NO_CONDITIONAL_UPDATE violates snapshot_is_complete
// variant NO_EARLY_LISTING violates snapshot_is_complete
// variant NO_EARLY_MANIFEST_READ violates snapshot_is_complete

#define FILE_COUNT 3

// The assertion's name. It stays false, and only labels the verifier's message.
bool snapshot_is_complete;

// Sets of files are bit masks.
byte cluster_file = 1, stored_files, retained_files, manifest_version;

active proctype compactor() {
  do :: atomic { cluster_file < 1 << (FILE_COUNT - 1) -> cluster_file = cluster_file << 1 } od
}

active [2] proctype command() {
  byte listed_files, needed_files, read_version, round;
  for (round : 1 .. 2) {
    listed_files = stored_files;
#ifdef NO_EARLY_MANIFEST_READ
    needed_files = cluster_file;
    read_version = manifest_version;
#else
    read_version = manifest_version;
    needed_files = cluster_file;
#endif
    stored_files = stored_files | needed_files & ~listed_files;
    if
    :: atomic {
#ifndef NO_CONDITIONAL_UPDATE
         read_version == manifest_version ->
#endif
         manifest_version++; retained_files = needed_files
       };
#ifdef NO_EARLY_LISTING
       listed_files = stored_files;
#endif
       stored_files = stored_files & ~(listed_files & ~needed_files)
    :: skip
    fi
  }
}

active proctype restorer() {
  assert(snapshot_is_complete || (retained_files & ~stored_files) == 0)
}
