// A transaction reads a system table and then commits writes, while schema changes commit one after another. All steps are at
// its coordinator. A change may be additive, and may alter the result of the read. A recheck repeats the read in a later
// catalog, outside the engine's mutex.
//
// variant NO_RESULT_COMPARISON violates result_is_current
// variant STAMP_AFTER_RECHECK violates result_is_current
// variant NO_APPLIED_CHECK violates result_is_current
// variant EXEMPT_AT_COMMIT violates result_is_current
// variant NO_WAIT_FOR_PREPARED violates result_is_current
// variant NO_WAIT_FOR_ANNOUNCED violates result_is_current

#define CHANGE_COUNT 3

bool result_is_current;

// results holds the result of the read in each version of the catalog. The transaction has read version 0.
bool results[CHANGE_COUNT + 1];
// last_replacement is the latest version whose change was not additive.
byte version, last_replacement;
bool is_announced, is_additive;

// catalog_stamp is the version that the transaction uses, and result_stamp the latest one that a recheck has accepted.
byte catalog_stamp, result_stamp;
bool is_committing, is_prepared;

#define IS_AFFECTED_BY_ANNOUNCED (is_announced && (is_committing || !is_additive))
#define IS_UNCHECKED(changed) (changed > catalog_stamp && changed > result_stamp)
#define IS_OUTDATED (IS_UNCHECKED(last_replacement) || is_committing && IS_UNCHECKED(version))

active proctype SchemaChanges() {
  do
  :: version < CHANGE_COUNT ->
     atomic {
       if :: is_additive = true :: is_additive = false fi;
       if :: results[version + 1] = true :: results[version + 1] = false fi;
       is_announced = true
     }
#ifndef NO_WAIT_FOR_PREPARED
     !(is_prepared && IS_AFFECTED_BY_ANNOUNCED);
#endif
     if
     :: d_step { version++; last_replacement = (is_additive -> last_replacement : version); is_announced = false }
     :: is_announced = false // it aborts
     fi
  od
}

// A failed validation blocks for good, which stands for 40001.
active proctype Transaction() {
  byte latest;
  do
  :: latest = version;
     if
#if defined(NO_RESULT_COMPARISON)
     :: result_stamp = latest
#elif defined(STAMP_AFTER_RECHECK)
     :: results[latest] == results[0] -> result_stamp = version
#else
     :: results[latest] == results[0] -> result_stamp = latest
#endif
     :: skip // the result differs, or the read fails
     fi
  :: d_step { !IS_OUTDATED -> catalog_stamp = version }
  :: break
  od;
#if defined(NO_APPLIED_CHECK)
  is_committing = true;
#elif defined(EXEMPT_AT_COMMIT)
  result_stamp == version;
#else
  atomic { result_stamp == version -> is_committing = true }
#endif
#ifdef NO_WAIT_FOR_ANNOUNCED
  d_step { !IS_OUTDATED -> is_prepared = true }
#else
  d_step { !IS_OUTDATED && !IS_AFFECTED_BY_ANNOUNCED -> is_prepared = true }
#endif
  d_step { assert(result_is_current || results[version] == results[0]); is_prepared = false }
}
