package kv

// TableUse is a table lock that admits every other TableUse. Whatever excludes one of them also excludes the higher ones.
type TableUse uint8

// The values equal PostgreSQL's lock modes ACCESS SHARE, ROW SHARE and ROW EXCLUSIVE.
const (
	ReadsRows TableUse = iota + 1
	LocksRows
	WritesRows
)

// RowWrites is a set of the kinds of write that the statements of a transaction have made to a table. A rewrite is none of them.
type RowWrites uint8

// An insert is WritesNewRow, a delete is WritesOldRow, and an update is both.
const (
	WritesNewRow RowWrites = 1 << iota
	WritesOldRow
	// WritesEqualRow is a published update that changes no value.
	WritesEqualRow
	// WritesKeyUpdate is an update of the primary key of which a publication would send only the delete or the insert.
	WritesKeyUpdate
	// WritesUnrecordedKeyUpdate is any other update of the primary key.
	WritesUnrecordedKeyUpdate
)
