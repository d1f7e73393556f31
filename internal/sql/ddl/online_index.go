package ddl

import (
	"encoding/json"
	"errors"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// Transactions runs the steps of a statement that has several transactions.
type Transactions interface {
	// RunTransaction runs step with a Host on a new transaction, and commits that atomically with resumeToken. It repeats
	// step after a retryable error.
	RunTransaction(step func(host Host) (resumeToken []byte, err error)) error
	// StartTransaction runs step once, which must wait for no lock, and starts its commit. waitForCommit returns the first error of both.
	StartTransaction(step func(host Host) error) (waitForCommit func() error)
	// GuardSpace returns a function that waits while later commits, of writtenBytes in all, have taken too much of the store's free space.
	// It fails with kv.ErrStoreFull if that lasts.
	GuardSpace() (waitForSpace func(writtenBytes int64) error)
}

// buildState is the resume token of CREATE INDEX CONCURRENTLY. OID is 0 while no index exists.
type buildState struct {
	OID types.OID
	ID  keys.IndexID
	// Remaining holds the primary keys of the rows that are not backfilled yet.
	Remaining keys.Span
}

type indexBuild struct {
	transactions Transactions
	committed    buildState
	// waitForSpace precedes each batch. A full store would not accept the commit that drops the index.
	waitForSpace func(writtenBytes int64) error
	// writtenBytes is the size of the entries of all batches so far.
	writtenBytes int64
}

// CreateIndexConcurrently publishes a write-only index, which every later writer maintains, adds the existing rows in short
// transactions, and then lets queries read it. resumeToken is the last one that an earlier run has committed, or empty.
func CreateIndexConcurrently(transactions Transactions, statement *ast.IndexStmt, resumeToken []byte) error {
	b := &indexBuild{transactions: transactions}
	var err error
	if len(resumeToken) > 0 {
		err = json.Unmarshal(resumeToken, &b.committed)
	} else {
		err = b.commitStep(func(state *buildState, host Host) error {
			if err := waitForLoads(host, statement); err != nil {
				return err
			}
			return runChange(host, databaseScope, func(c *change) error { return state.publishIndex(c, statement) })
		})
	}
	if err != nil || b.committed.OID == 0 {
		return err
	}
	err = b.commitStep((*buildState).waitForEarlierWriters)
	b.waitForSpace = transactions.GuardSpace()
	for err == nil && !b.committed.Remaining.IsEmpty() {
		err = b.backfillNextRows()
	}
	if err == nil {
		return b.commitChange((*buildState).markValid)
	} else if errors.Is(err, kv.ErrLockUnavailable) {
		return err // Dropping the index would abort the awaited writer. It stays invalid, as after a cancellation.
	}
	// If this fails too, the index stays invalid until DROP INDEX, as in PostgreSQL.
	if dropErr := b.commitChange((*buildState).dropIndex); errors.Is(dropErr, kv.ErrInDoubt) {
		return dropErr
	}
	return err
}

// DropUnfinishedIndex drops the index with oid, if CreateIndexConcurrently has published it and not made it valid.
func DropUnfinishedIndex(host Host, oid types.OID) error {
	return runChange(host, databaseScope, func(c *change) error {
		if index, isIndex := c.schema.GetObject(oid).(*catalog.Index); isIndex && index.IsUnfinished() {
			return c.dropObjects([]catalog.Object{index}, false)
		}
		return nil
	})
}

// commitStep commits one transaction in which step modifies a copy of the state.
func (b *indexBuild) commitStep(step func(*buildState, Host) error) error {
	var next buildState
	err := b.transactions.RunTransaction(func(host Host) ([]byte, error) {
		next = b.committed
		if err := step(&next, host); err != nil || next.OID == 0 {
			return nil, err
		}
		return json.Marshal(next)
	})
	if err == nil {
		b.committed = next
	}
	return err
}

// commitChange is commitStep with the catalog locked. It ignores lock_timeout, or an unrelated schema change could leave the index invalid.
func (b *indexBuild) commitChange(step func(*buildState, *change) error) error {
	return b.commitStep(func(state *buildState, host Host) error {
		host.GetTransaction().SetLockTimeout(0)
		return runChange(host, databaseScope, func(c *change) error { return step(state, c) })
	})
}

// waitForLoads lets the loads end whose routines would write the table of statement without the new index. Like
// waitForRowTypeHolders, it precedes kv.Txn.LockCatalog.
func waitForLoads(host Host, statement *ast.IndexStmt) error {
	schema, target, err := findOwnedTable(host, statement.Relation)
	if target == nil || schema.FindRelation(host.GetSearchPath(), schema.GetSchemaName(target.Schema), statement.Idxname) != nil {
		return err
	}
	return host.GetTransaction().WaitForHolders(host.GetContext(), target.GetObjectID())
}

func (s *buildState) publishIndex(c *change, statement *ast.IndexStmt) error {
	index, err := c.startIndex(proto.CloneOf(statement), true)
	if err == nil && index != nil {
		*s = buildState{OID: index.OID, ID: index.ID, Remaining: table.GetSpan(index.Table.Primary)}
	}
	return err
}

func (s *buildState) waitForEarlierWriters(host Host) error {
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	index, exists := schema.GetObject(s.OID).(*catalog.Index)
	if !exists {
		return nil
	}
	return host.GetTransaction().WaitForEarlierWriters(host.GetContext(), index.Table.GetObjectID())
}

// findIndex returns no index if it needs no backfill any more. TRUNCATE and every rewrite of the table give it a new ID, and leave
// it complete.
func (s *buildState) findIndex(host Host) (*catalog.Catalog, *catalog.Index, error) {
	schema, err := host.LoadCatalog()
	if err != nil {
		return nil, nil, err
	}
	if index, _ := schema.GetObject(s.OID).(*catalog.Index); index != nil && index.ID == s.ID {
		return schema, index, nil
	}
	return schema, nil, nil
}

func (s *buildState) markValid(c *change) error {
	c.isAdditive, c.isAnnotation = true, true // A running statement maintains the write-only index.
	index, _ := c.schema.GetObject(s.OID).(*catalog.Index)
	if index == nil {
		return sqlerr.New(sqlerr.UndefinedObject, "index with OID %d was dropped while it was being built", s.OID)
	}
	return c.editTable(index.Table.OID, func(e *editor) error {
		built := findIndex(e.table, s.OID)
		built.WriteOnly, built.IsBuilding = false, false
		return nil
	})
}

func (s *buildState) dropIndex(c *change) error {
	index := c.schema.GetObject(s.OID)
	*s = buildState{}
	if index == nil {
		return nil
	}
	return c.dropObjects([]catalog.Object{index}, false)
}
