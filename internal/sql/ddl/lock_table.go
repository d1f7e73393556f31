package ddl

import (
	"errors"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
)

// Some values of LockStmt.Mode.
const (
	accessShareMode     = 1
	rowExclusiveMode    = 3
	shareMode           = 5
	exclusiveMode       = 7
	accessExclusiveMode = 8
)

// lockTables runs LOCK TABLE. See journal/decisions/lock-table.md.
func (c *change) lockTables(statement *ast.LockStmt) error {
	sufficient := catalog.Update | catalog.Delete | catalog.Truncate | catalog.Maintain
	if statement.Mode <= rowExclusiveMode {
		sufficient |= catalog.Insert
	}
	if statement.Mode == accessShareMode {
		sufficient |= catalog.Select
	}
	var locked []catalog.Object
	for _, node := range statement.Relations {
		name := node.GetRangeVar()
		isSystemTable := pgcatalog.FindVisibleTable(c.schema, c.path, name.Schemaname, name.Relname) != nil
		if isSystemTable && (statement.Mode == accessShareMode || c.access.IsSuperuser() && statement.Mode <= rowExclusiveMode) {
			continue
		}
		relation, err := c.resolveRelation(name)
		if err != nil {
			return err
		}
		if kind := relation.GetKind(); kind != "table" && kind != "view" {
			return sqlerr.New(sqlerr.WrongObjectType, `cannot lock relation "%s"`, name.Relname)
		}
		if err := c.addLockedRelations(&locked, c.access, relation, sufficient); err != nil {
			return err
		}
	}
	c.host.GetTransaction().UseCatalog(collect.Map(locked, func(relation catalog.Object) kv.ObjectID { return relation.GetHeader().GetObjectID() }))
	for _, relation := range locked {
		if err := c.lockRelation(relation, statement); errors.Is(err, kv.ErrLockUnavailable) {
			return sqlerr.New(sqlerr.LockNotAvailable, `could not obtain lock on relation "%s"`, relation.GetHeader().Name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// addLockedRelations appends relation, on which access needs one of sufficient, and the tables and views that it reads as its owner.
func (c *change) addLockedRelations(locked *[]catalog.Object, access *catalog.Access, relation catalog.Object, sufficient catalog.Privileges) error {
	if err := access.Check(relation, sufficient); err != nil || slices.Contains(*locked, relation) {
		return err
	}
	*locked = append(*locked, relation)
	view, isView := relation.(*catalog.View)
	if !isView {
		return nil
	}
	definition := view.GetQuery()
	root, err := definition.ParseText()
	if err != nil {
		return err
	}
	return visitRelations(root, nil, func(node *ast.Node) error {
		name := node.GetRangeVar()
		switch source := c.schema.FindRelation(definition.GetSearchPath(), name.Schemaname, name.Relname); source.(type) {
		case *catalog.Table, *catalog.View:
			return c.addLockedRelations(locked, c.schema.GetAccess(catalog.GetOwner(view)), source, sufficient)
		}
		return nil
	})
}

// lockRelation orders the modes above ROW EXCLUSIVE through one key. From SHARE on it also excludes the conflicting weaker modes,
// and locks all rows against the writers whose coordinator has joined since.
func (c *change) lockRelation(relation catalog.Object, statement *ast.LockStmt) error {
	ctx, transaction, id := c.host.GetContext(), c.host.GetTransaction(), relation.GetHeader().GetObjectID()
	options := kv.ReadOptions{Mode: kv.Exclusive, IsPinned: true}
	if statement.Nowait {
		options.Wait = kv.NoWait
	}
	if statement.Mode <= rowExclusiveMode {
		return transaction.UseTable(ctx, id, kv.TableUse(statement.Mode), options.Wait)
	} else if statement.Mode == shareMode {
		options.Mode = kv.Shared
	}
	key := keys.AppendInteger(keys.AppendPrefix(nil, keys.TableLockIndex, keys.SystemGroup), int64(relation.GetHeader().OID))
	if _, err := transaction.Get(ctx, key, options); err != nil || statement.Mode < shareMode {
		return err
	}
	lowestExcluded := kv.WritesRows
	switch statement.Mode {
	case exclusiveMode:
		lowestExcluded = kv.LocksRows
	case accessExclusiveMode:
		lowestExcluded = kv.ReadsRows
	}
	target, isTable := relation.(*catalog.Table)
	if err := transaction.ExcludeTableUses(ctx, id, lowestExcluded, options.Wait); err != nil || !isTable {
		return err
	}
	if err := transaction.SyncWithLockHolders(ctx); err != nil {
		return err
	}
	return table.LockAllRows(c.host, target, options.Wait)
}
