package tree

import "spate/internal/kv"

// LockStrength is a locking clause.
type LockStrength uint8

// The locking clauses, from the weakest.
const (
	KeyShareLock LockStrength = iota
	ShareLock
	NoKeyUpdateLock
	UpdateLock
)

func (s LockStrength) String() string {
	return [...]string{"FOR KEY SHARE", "FOR SHARE", "FOR NO KEY UPDATE", "FOR UPDATE"}[s]
}

// RowLock is the lock that a statement takes on the rows of one table that it returns or changes.
type RowLock struct {
	Source   *TableSource
	Strength LockStrength
	Wait     kv.WaitPolicy
	// IsForWrite is set for the target of UPDATE and DELETE.
	IsForWrite bool
	// FollowsChange is set if an earlier WITH query may have changed the rows.
	FollowsChange bool
}

func (l *RowLock) IsExclusive() bool { return l.Strength >= NoKeyUpdateLock }
