// The upgrade from logs with a head to logs with a ring. Processes of both builds run at any time, since an old one may only have
// been paused. A seal in one format neither sees nor stops a log in the other.
//
// variant NO_RECORDED_FORMAT violates acknowledged_is_replayed
// variant FORMAT_FROM_OBJECTS violates acknowledged_is_replayed
// variant NO_STATE_VERSION violates acknowledged_is_replayed
// variant NO_PROTOCOL_VERSION violates acknowledged_is_replayed

#define OLD 0
#define NEW 1

bool acknowledged_is_replayed;

// The cluster state. Each update is a compare-and-swap, so a controller has read the version that it replaces.
bit state_version, recorded_format;
bool is_registered, is_recovered;
byte end_slot;

bit node_build;
byte slot_count[2];
bool is_sealed[2];

#ifdef NO_STATE_VERSION
#define CAN_READ_STATE true
#else
#define CAN_READ_STATE (build >= state_version)
#endif
#ifdef NO_PROTOCOL_VERSION
#define CAN_CONNECT true
#else
#define CAN_CONNECT (build == node_build)
#endif
#if defined(NO_RECORDED_FORMAT)
#define FORMAT NEW
#elif defined(FORMAT_FROM_OBJECTS)
#define FORMAT (slot_count[OLD] == 0)
#else
#define FORMAT recorded_format
#endif

proctype Controller(bit build) {
  bit format;
  do
  :: d_step { CAN_READ_STATE && CAN_CONNECT && !is_registered -> is_registered = true; recorded_format = build; state_version = build }
  :: d_step { CAN_READ_STATE && is_registered -> format = build && FORMAT }
     is_sealed[format] = true;
     d_step { CAN_READ_STATE && !is_recovered -> is_recovered = true; end_slot = slot_count[format]; state_version = build }
  od
}

init {
  if :: node_build = OLD :: node_build = NEW fi;
  run Controller(OLD);
  run Controller(NEW);
  do
  :: d_step { is_registered && !is_sealed[node_build] && slot_count[node_build] < 2 -> slot_count[node_build]++ }
  :: d_step { is_recovered -> assert(acknowledged_is_replayed || end_slot == slot_count[node_build]) }
  od
}
