// Retained history and one branch, against two collectors. It extends collection.pml, which shows that what is garbage in
// one version of the cluster state is garbage in every later one.
//
// Sets of files are bit masks. Version v refers to one sorted file. The log between v and v+1 ingests another, to which no
// version refers. A base is a retained version; an instant needs its file and those that the logs after it ingest.
// Any process may stop for good after any step, which is a crash.
//
// variant NO_VIEW_AFTER_INDEX violates branch_files_exist
// variant NO_INDEX_UPDATE violates branch_files_exist
// variant NO_INDEX_DELETION violates branch_files_exist
// variant NO_ARCHIVE_FIRST violates branch_files_exist
// variant NO_REGISTRY_LAST violates branch_files_exist
// variant NO_SUSPENSION violates branch_files_exist
// variant NO_CONDITIONAL_READY violates branch_files_exist
// variant NO_BRANCH_PIN violates branch_files_exist

#define LAST_VERSION 2
#define CYCLE_COUNT 3
#define BIT(version) (1 << (version))
#define BELOW(version) (BIT(version) - 1)
#define INGESTED_BELOW(version) (BELOW(version) << 4)

#define ABSENT 0
#define CREATING 1
#define READY 2
#define DELETED 3

bool branch_files_exist;

byte version, cycle_count;
// The index: its bases, and the files that the archived logs ingest.
byte indexed_bases, indexed_ingests, etag;
// The registry, and the list of files that the branch inherits.
byte branch_state, inherited;
// Files that may be deleted at any later time.
byte garbage;

active [2] proctype Collector() {
  byte view, bases, ingests, known_etag, known_branch_state, pinned;
  do
  :: d_step {
       cycle_count < CYCLE_COUNT -> cycle_count++; view = version;
#ifdef NO_REGISTRY_LAST
       known_branch_state = branch_state
#endif
     }
    if
    :: d_step { // History is off, or the store is full. This takes no PUT.
#ifndef NO_INDEX_DELETION
         indexed_bases = 0; indexed_ingests = 0; etag++;
#endif
         skip
       }
    :: d_step { bases = indexed_bases; ingests = indexed_ingests; known_etag = etag }
#ifndef NO_VIEW_AFTER_INDEX
       view = version;
#endif
       atomic {
         if
         :: bases != 0
         :: bases = bases | BIT(view)
         :: bases = bases & (bases - 1) | BIT(view) // the oldest base expires
         fi
       }
       if
       :: d_step {
            etag == known_etag -> etag++; indexed_bases = bases; indexed_ingests = INGESTED_BELOW(view);
#ifndef NO_ARCHIVE_FIRST
            ingests = indexed_ingests
#endif
          }
#ifdef NO_INDEX_UPDATE
       :: ingests = INGESTED_BELOW(view)
#endif
       fi
    fi;
    d_step {
#ifndef NO_REGISTRY_LAST
      known_branch_state = branch_state;
#endif
      // Only the logs from the oldest base on keep their files.
      pinned = (bases -> bases | ingests & ~(((bases & -bases) - 1) << 4) : 0);
#ifndef NO_BRANCH_PIN
      pinned = pinned | (known_branch_state == READY -> inherited : 0);
#endif
#ifndef NO_SUSPENSION
      pinned = (known_branch_state == CREATING -> 255 : pinned);
#endif
      garbage = garbage | (BELOW(view) | INGESTED_BELOW(view)) & ~pinned;
      pinned = 0; bases = 0; view = 0; ingests = 0; known_etag = 0; known_branch_state = 0
    }
  od
}

active proctype Cluster() {
  do :: d_step { version < LAST_VERSION -> version++ } od
}

active proctype Creator() {
  byte base;
  branch_state = CREATING;
  if
  :: base = version
  :: atomic { select(base : 0 .. LAST_VERSION) }; indexed_bases & BIT(base)
  fi;
  d_step { inherited = BIT(base) | INGESTED_BELOW(version) & ~INGESTED_BELOW(base); base = 0 }
#ifdef NO_CONDITIONAL_READY
  branch_state = READY
#else
  d_step { branch_state == CREATING -> branch_state = READY }
#endif
}

// An operator deletes the branch, or a collector abandons its creation.
active proctype Deleter() {
  d_step { branch_state != ABSENT -> branch_state = DELETED }
}

active proctype Monitor() {
  do :: assert(branch_files_exist || branch_state != READY || (inherited & garbage) == 0) od
}
