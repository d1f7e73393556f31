package kv

// WaitTracker is a DB whose deadlock detection also follows waits that are not for a lock. A transaction is
// identified by Txn.GetPriority, and must be one that this DB coordinates.
type WaitTracker interface {
	// DeclareChild records that the transaction with the priority of child waits until child ends. Pass that
	// priority as Options.Priority of child.
	DeclareChild(child Txn)
	// DeclareWaiters records that whoever has locked one of keys exclusively waits for the transaction with
	// priority, until stop is called.
	DeclareWaiters(priority uint64, keys [][]byte) (stop func())
}

// OldestPriority is the Options.Priority of a transaction that a deadlock never aborts.
const OldestPriority = 1
