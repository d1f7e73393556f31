package session

import "spate/internal/protocol"

// FindLockHolders returns, for each of lockedKeys, the process ID of the session whose advisory lock holds it, or 0.
func (s *Server) FindLockHolders(lockedKeys [][]byte) []uint32 {
	byKey := map[string]uint32{}
	for key := range s.watchedLocks.Range {
		message := key.(*protocol.AdvisoryLock)
		byKey[string(decodeLock(message).GetHolderKey())] = message.ProcessId
	}
	processIDs := make([]uint32, len(lockedKeys))
	for index, key := range lockedKeys {
		processIDs[index] = byKey[string(key)]
	}
	return processIDs
}
