package kvtest

import "context"

// GetTenure implements kv.Tenures.
func (*DB) GetTenure([]byte) uint64 { return 1 }

// MaintainTenure implements kv.Tenures.
func (*DB) MaintainTenure([]byte) {}

// CallInTenure implements kv.Tenures.
func (db *DB) CallInTenure(ctx context.Context, key []byte, arguments []int64) (results []int64, sentAt uint64, err error) {
	results, err = db.CallOwner(ctx, key, arguments)
	return results, 0, err
}

// IsTenureShared implements kv.Tenures.
func (*DB) IsTenureShared() bool { return false }

// PrepareSnapshotFence implements kv.Tenures.
func (*DB) PrepareSnapshotFence() func() error { return func() error { return nil } }

// RequireLogWrite implements kv.TenureUser.
func (*transaction) RequireLogWrite() {}

// GetContentionHorizon implements kv.TenureUser.
func (*transaction) GetContentionHorizon() uint64 { return 0 }

// GetLockRequestCount implements kv.TenureUser.
func (*transaction) GetLockRequestCount() int { return 0 }

// AcquireBufferedLocks implements kv.TenureUser.
func (*transaction) AcquireBufferedLocks(context.Context) error { return nil }
