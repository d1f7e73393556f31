package kv

// TableUse is a table lock that admits every other TableUse. Whatever excludes one of them also excludes the higher ones.
type TableUse uint8

// The values equal PostgreSQL's lock modes ACCESS SHARE, ROW SHARE and ROW EXCLUSIVE.
const (
	ReadsRows TableUse = iota + 1
	LocksRows
	WritesRows
)
