package kv

import (
	"slices"

	"spate/internal/kv/row"
)

// lockStampColumn follows the columns of every table.
const lockStampColumn row.ColumnID = 1<<29 - 1

// AddLockStamp returns a copy of value as a read with scope LockedRows returns it. The row's holder can commit only above stamp.
func AddLockStamp(value []byte, stamp uint64) []byte {
	return row.AppendInteger(slices.Clip(value), lockStampColumn, int64(stamp))
}

// GetLockStamp returns the argument of AddLockStamp, or 0 for a row that was not locked.
func GetLockStamp(value []byte) uint64 { return uint64(row.FindField(value, lockStampColumn).Integer) }
