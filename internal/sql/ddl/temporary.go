package ddl

import (
	"slices"
	"strconv"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// Temporary objects are ordinary ones in a schema that only one session has in its search path. The session's
// proxy drops that schema when the session ends.

// abandonedSchemaAge is the age from which a temporary schema is dropped if no proxy knows its session.
const abandonedSchemaAge = time.Hour

// requireTemporarySchema returns the session's temporary schema, which it creates if necessary.
func (c *change) requireTemporarySchema() (*catalog.Schema, error) {
	database := c.schema.GetDatabase()
	if err := c.access.Check(database, catalog.Temporary); err != nil {
		return nil, err
	}
	if existing := c.schema.FindTemporarySchema(c.path); existing != nil {
		return existing, nil
	}
	if err := c.dropAbandonedSchemas(); err != nil {
		return nil, err
	}
	oid := c.allocateOIDs(1)
	// The session may act as any of its roles.
	grants := catalog.Grants{}.Add(catalog.PublicRoleOID, catalog.Usage|catalog.Create)
	schema := &catalog.Schema{
		Header: catalog.Header{OID: oid, Name: catalog.TemporarySchemaAlias + "_" + strconv.Itoa(int(oid)), Grants: grants}, Database: database.OID,
		Session: &catalog.SchemaSession{ProcessID: c.host.GetProcessID(), CreatedAt: c.host.GetTransactionTime()},
	}
	data, err := catalog.Encode(schema)
	if err != nil {
		return nil, err
	}
	if err := c.writeObject(schema, data); err != nil {
		return nil, err
	}
	c.path = c.path.WithTemporarySchema(schema.Name)
	return schema, c.host.SetTemporarySchema(schema.Name)
}

func (c *change) dropAbandonedSchemas() error {
	old := slices.DeleteFunc(catalog.List[*catalog.Schema](c.schema), func(schema *catalog.Schema) bool {
		return schema.Session == nil || c.host.GetTransactionTime().Sub(schema.Session.CreatedAt) < abandonedSchemaAge
	})
	if len(old) == 0 {
		return nil
	}
	processIDs, isComplete := c.host.ListProcessIDs()
	for _, schema := range old {
		if isComplete && !slices.Contains(processIDs, schema.Session.ProcessID) {
			if err := c.dropUnlessRequired(schema); err != nil {
				return err
			}
		}
	}
	return nil
}

// dropUnlessRequired keeps a temporary schema that dropWithoutNotices refuses, so that it fails no statement of another session.
func (c *change) dropUnlessRequired(schema *catalog.Schema) error {
	savepoint := c.host.GetTransaction().CreateSavepoint()
	err := c.dropWithoutNotices(schema)
	if sqlerr.GetCode(err) != sqlerr.DependentObjectsStillExist {
		return err
	}
	if err := c.host.GetTransaction().RollbackTo(c.host.GetContext(), savepoint); err != nil {
		return err
	}
	c.schema, err = c.host.LoadCatalog()
	return err
}

func (c *change) dropWithoutNotices(objects ...catalog.Object) error {
	c.suppressesNotices = true
	defer func() { c.suppressesNotices = false }()
	return c.dropObjects(objects, true)
}

// discardTemporary implements DISCARD TEMP.
func (c *change) discardTemporary(*ast.DiscardStmt) error {
	schema := c.schema.FindTemporarySchema(c.path)
	if schema == nil {
		return nil
	}
	if err := DropTemporarySchema(c.host, schema.Name); err != nil {
		return err
	}
	return c.host.SetTemporarySchema("")
}

// DropTemporarySchema drops the temporary schema called name with its objects, if it exists.
func DropTemporarySchema(host Host, name string) error {
	return runChange(host, databaseScope, func(c *change) error {
		if schema := c.schema.FindTemporarySchema(catalog.SearchPath{name}); schema != nil {
			return c.dropWithoutNotices(schema)
		}
		return nil
	})
}

var commitActions = map[ast.OnCommitAction]catalog.CommitAction{
	ast.OnCommitAction_ONCOMMIT_DELETE_ROWS: catalog.DeleteRowsOnCommit, ast.OnCommitAction_ONCOMMIT_DROP: catalog.DropOnCommit,
}

// RunCommitActions applies the ON COMMIT clauses of the session's temporary tables.
func RunCommitActions(host Host) error {
	current, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	schema := current.FindTemporarySchema(host.GetSearchPath())
	affected := slices.DeleteFunc(catalog.List[*catalog.Table](current), func(candidate *catalog.Table) bool {
		return schema == nil || candidate.Schema != schema.OID || candidate.OnCommit == ""
	})
	if len(affected) == 0 || !current.IsUncommitted() && !host.GetTransaction().GetStatistics().HasWrites {
		return nil
	}
	return runChange(host, databaseScope, func(c *change) (err error) {
		for _, target := range affected {
			if target.OnCommit == catalog.DropOnCommit {
				err = c.dropWithoutNotices(target)
			} else {
				err = c.editTable(target.OID, func(e *editor) error { return e.truncateTable(false) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
