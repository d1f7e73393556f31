// A schema change against a transaction that uses the old catalog. X coordinates an INSERT of a row that
// P owns, and may be sealed. CREATE INDEX scans the table at P, and has every live node as a participant.
// Only a transaction's coordinator validates its catalog.
//
// variant NO_WAIT_FOR_RECOVERY violates row_is_indexed
// variant NO_WAIT_FOR_PREPARED violates row_is_indexed
// variant NO_CATALOG_VALIDATION violates row_is_indexed
// variant NO_SCAN_VALIDATION violates row_is_indexed

#define OPEN 0
#define PREPARED 1
#define COMMITTED 2
#define ABORTED 3

#define LIVE 0
#define SEALING 1
#define SEALED 2
#define RECOVERED 3

bool row_is_indexed;

// The INSERT's participants. at_x is PREPARED in memory; is_x_durable says whether that record counts.
byte at_x, at_p, x_status;
bool is_x_durable;

// The schema change. While is_scan_locked, it is prepared at P and holds a range lock on the table.
bool is_announced_at_x, is_scan_locked, has_scanned_row;

#define HAS_ALL_PREPARES (is_x_durable && (at_p == PREPARED || at_p == COMMITTED))

active proctype Insert() {
  do
#ifdef NO_CATALOG_VALIDATION
  :: d_step { at_x == OPEN -> at_x = PREPARED }
#else
  :: d_step { at_x == OPEN && !is_announced_at_x -> at_x = PREPARED }
#endif
  :: d_step { at_x == PREPARED && x_status <= SEALING -> is_x_durable = true }
  // PREPARE reaches P, at any later time.
  :: d_step { at_x != OPEN && at_p == OPEN -> at_p = (is_scan_locked -> ABORTED : PREPARED) }
  :: d_step { at_p == PREPARED && HAS_ALL_PREPARES -> at_p = COMMITTED }
  :: d_step { at_p == PREPARED && x_status >= SEALED && !is_x_durable -> at_p = ABORTED }
  :: d_step { at_x == PREPARED && (HAS_ALL_PREPARES || at_p == ABORTED) -> at_x = (HAS_ALL_PREPARES -> COMMITTED : ABORTED) }
  od
}

active proctype Controller() {
  x_status = SEALING;
  x_status = SEALED;
  // Recovery asks for P's vote, which ends a participant that is not prepared.
  d_step { if :: is_x_durable && at_p == OPEN -> at_p = ABORTED :: else fi; x_status = RECOVERED }
}

active proctype CreateIndex() {
  d_step { at_p != PREPARED -> has_scanned_row = (at_p == COMMITTED) }
  if
  :: x_status == LIVE ->
     is_announced_at_x = true;
#ifndef NO_WAIT_FOR_PREPARED
     at_x != PREPARED;
#endif
     x_status <= SEALING // X's vote on the schema change becomes durable
#ifdef NO_WAIT_FOR_RECOVERY
  :: x_status >= SEALED
#else
  :: x_status == RECOVERED
#endif
  fi;
  // A failed validation blocks for good, which stands for 40001.
#ifdef NO_SCAN_VALIDATION
  is_scan_locked = true;
#else
  d_step { at_p != PREPARED && has_scanned_row == (at_p == COMMITTED) -> is_scan_locked = true }
#endif
  is_scan_locked = false; // the schema change commits
  do :: assert(row_is_indexed || has_scanned_row || !HAS_ALL_PREPARES) od
}
