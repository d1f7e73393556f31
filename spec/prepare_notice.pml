// A provisional reader on two nodes. The first writer writes on both; the second follows it on node 0, and writes only there.
// Nobody aborts after all its participants have prepared.
//
// variant NO_WAIT violates is_consistent
// variant NO_TRANSITIVE_NOTICE violates is_consistent
// variant NO_VALIDATION violates is_consistent

bool is_consistent, is_prepared_everywhere[3];
// version is the last writer that has prepared on each node.
byte version[2];

active proctype First() {
  version[0] = 1;
  if
  :: version[1] = 1; is_prepared_everywhere[1] = true
  :: skip // node 1 refuses
  fi
}

active proctype Second() {
  d_step { version[0] == 1 -> version[0] = 2 }
#ifndef NO_TRANSITIVE_NOTICE
  is_prepared_everywhere[1];
#endif
  is_prepared_everywhere[2] = true
}

active proctype Reader() {
  byte seen[2];
  if
  :: seen[0] = version[0]; seen[1] = version[1]
  :: seen[1] = version[1]; seen[0] = version[0]
  fi;
#ifndef NO_WAIT
  (seen[0] == 0 || is_prepared_everywhere[seen[0]]) && (seen[1] == 0 || is_prepared_everywhere[1]);
#endif
#ifndef NO_VALIDATION
  seen[0] == version[0];
  seen[1] == version[1];
#endif
  assert(is_consistent || (seen[0] > 0) == (seen[1] > 0))
}
