// How the directories of the built-in store get their store ID. Directories 0 to 2 are a deployment, either new or with
// data and without IDs. Directory 0 may also run with the empty directories 4 and 5, and may be emptied once.
// Directory 3, of another deployment, may take its place. If 3 has no ID and the deployment is new, it appears only
// after 1 and 2 have theirs. Different histories can be told apart; store_upgrade.pml shows how far.
// A store ID is the set of its founding directories.
//
// variant NO_ID_CHECK violates history_is_own
// variant NO_SECOND_PEER violates history_is_own
// variant NO_EMPTY_CHECK violates history_is_own
// variant NO_COMMON_OBJECT violates history_is_own

#define EMPTY 0
#define OWN 1
#define OTHER 2
#define BIT(index) (1 << (index))

// Assertion name. It stays false, and only labels the verifier's message.
bool history_is_own;

byte directory_id[6], store_id[6], history[6];

#ifdef NO_ID_CHECK
#define IS_ACCEPTED(a, b) true
#else
#define IS_ACCEPTED(a, b) (store_id[a] != 0 && store_id[a] == store_id[b])
#endif

#ifdef NO_SECOND_PEER
#define PEERS_AGREE true
#else
#define PEERS_AGREE (first_id == store_id[second])
#endif

#ifdef NO_EMPTY_CHECK
#define IS_EMPTY true
#else
#define IS_EMPTY (history[self] == EMPTY)
#endif

#ifdef NO_COMMON_OBJECT
#define HAS_ONE_HISTORY true
#else
#define HAS_ONE_HISTORY ((history[self] | history[first] | history[second]) != (OWN | OTHER))
#endif

#define IS_PRESENT(d) (d != 3 || history[1] == OWN || store_id[3] != 0 || store_id[1] != 0 && store_id[2] != 0)

// One attempt of self to join. It asks its peers at different times. The three replicas write written_history.
inline join_store(written_history) {
  d_step { IS_PRESENT(self) && IS_PRESENT(first) && IS_PRESENT(second) -> first_id = store_id[first]; first_directory = directory_id[first] }
  d_step {
    if
    :: store_id[self] == 0 && first_id == 0 && store_id[second] == 0 && HAS_ONE_HISTORY -> store_id[self] = directory_id[self] | first_directory | directory_id[second]
    :: store_id[self] == 0 && first_id != 0 && (first_id & directory_id[self] || IS_EMPTY && PEERS_AGREE) -> store_id[self] = first_id
    :: else
    fi;
    if
    :: IS_ACCEPTED(self, first) && IS_ACCEPTED(self, second) ->
       assert(history_is_own || written_history == OTHER || history[self] != OTHER);
       history[self] = written_history
    :: else
    fi;
    first_id = 0; first_directory = 0
  }
}

inline choose_order(a, b, c) {
  atomic {
    if
    :: self = a; first = b; second = c
    :: self = a; first = c; second = b
    :: self = b; first = a; second = c
    :: self = b; first = c; second = a
    :: self = c; first = a; second = b
    :: self = c; first = b; second = a
    fi
  }
}

proctype Deployment() {
  byte self, first, second, first_id, first_directory;
  do :: if :: choose_order(0, 1, 2) :: choose_order(3, 1, 2) fi; join_store(OWN) od
}

proctype Fork() {
  byte self, first, second, first_id, first_directory;
  do :: choose_order(0, 4, 5); join_store(OTHER) od
}

init {
  byte d;
  atomic {
    for (d : 0 .. 5) { directory_id[d] = BIT(d) }
    history[3] = OTHER;
    if :: store_id[3] = BIT(3) | BIT(7) :: skip fi;
    if :: history[0] = OWN; history[1] = OWN; history[2] = OWN :: skip fi;
    run Deployment(); run Fork()
  }
  d_step { directory_id[0] = BIT(6); store_id[0] = 0; history[0] = EMPTY }
}
