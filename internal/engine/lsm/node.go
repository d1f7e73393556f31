package lsm

// SetNode gives its node to a Store that has only read so far. No other call may be running.
func (s *Store) SetNode(node uint64) { s.node = node }
