// Package ddl runs schema changes. Each one locks the catalog, changes rows and rewrites catalog objects
// within the caller's transaction.
package ddl

import (
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// Host is the SQL engine, as seen by one schema change. Its methods use the catalog that LoadCatalog
// returns at the time of the call.
type Host interface {
	table.Host
	GetSequences() *table.Sequences
	// GetConnector returns nil if the engine is not part of a cluster.
	GetConnector() *subscription.Connector
	// GetProgress returns the same value for the whole client statement.
	GetProgress() *Progress
	// CheckTableUnused fails if a statement that has called this one depends on the layout of target. keepsRows
	// is set for a command that PostgreSQL allows under a cursor.
	CheckTableUnused(target *catalog.Table, command string, keepsRows bool) error
	// GetProcessID returns that of the session, and ListProcessIDs those of all sessions whose proxies respond.
	GetProcessID() uint32
	ListProcessIDs() (processIDs []uint32, isComplete bool)
	// SetTemporarySchema adds the schema called name to the session's search path, or removes it if name is empty.
	SetTemporarySchema(name string) error
	// DrainSessions waits briefly until no session uses database. If isForced, it ends those sessions.
	DrainSessions(database *catalog.Database, isForced bool) error
	// GetSessionRole returns the role that has logged in.
	GetSessionRole() types.OID
	// SaveSettings returns a function that undoes the later calls of SetSetting.
	SaveSettings() (restore func())
	SendNotice(notice *sqlerr.Error)
	// BindDefinition compiles root, the syntax tree of definition, and reports the meaning of its names in schema. If definition has
	// no Expression yet, they resolve with the current role and search path, and each literal in root whose value depends on the
	// time zone or the time is replaced by one that does not.
	BindDefinition(schema *catalog.Catalog, definition catalog.Definition, root *ast.Node) (*catalog.Bindings, error)
	// DescribeMeaning binds definition in schema, for a comparison with its meaning in the catalog of LoadCatalog.
	DescribeMeaning(schema *catalog.Catalog, definition catalog.Definition) (catalog.Meaning, error)
	// CheckNameLimits fails if the statement runs for the owner of a table, and a name with the qualifier schema must not mean object,
	// which may be nil. usesDefinitions is false if the statement neither runs nor copies the definitions of object.
	CheckNameLimits(schema string, object catalog.Object, usesDefinitions bool) error
	// CheckTruncateCascadeLimits fails if the statement runs for the owner of a table, and must not fire the TRUNCATE triggers of child.
	CheckTruncateCascadeLimits(child *catalog.Table) error
	// DescribeQuery returns the result columns of query, whose names resolve with GetSearchPath.
	DescribeQuery(query *ast.Node) ([]types.Field, error)
	// RunQuery runs query, whose names resolve with GetSearchPath, and calls emit for each row. emit may
	// write. row is valid only during the call.
	RunQuery(query *ast.Node, emit func(row []types.Value) error) error
	// ValidateFunction compiles the body of function, which is already part of the catalog.
	ValidateFunction(function *catalog.Function) error
}

// Progress describes a running schema change to the routines that its expressions call.
type Progress struct {
	isRunning bool
	// EditedTable is the table whose rows the change may be scanning, or nil.
	EditedTable *catalog.Table
}

// Result describes a completed statement.
type Result struct {
	// Command is the command tag without a row count. It is "SELECT" for CREATE TABLE AS.
	Command  string
	RowCount int64
}

// IsSchemaStatement reports whether statement is one for Execute or CreateIndexConcurrently. These include
// TRUNCATE, VACUUM, ANALYZE, SET CONSTRAINTS and SELECT INTO.
func IsSchemaStatement(statement *ast.Node) bool { return findHandler(statement) != nil }

// IsStandalone reports whether statement cannot run in a transaction block.
func IsStandalone(statement *ast.Node) bool {
	return statement.GetIndexStmt().GetConcurrent() || statement.GetDropStmt().GetConcurrent() || statement.GetVacuumStmt().GetIsVacuumcmd() ||
		statement.GetCreatedbStmt() != nil || statement.GetDropdbStmt() != nil || mayChangeRemoteSlot(statement)
}

// Execute runs statement in the transaction of host. It does not modify statement.
func Execute(host Host, statement *ast.Node) (result Result, err error) {
	handler := findHandler(proto.CloneOf(statement))
	if handler == nil {
		return result, sqlerr.NewUnsupported("this statement")
	}
	if err := waitForRowTypeHolders(host, statement.GetAlterTableStmt()); err != nil {
		return result, err
	}
	scope := noScope
	if !handler.isUnlocked {
		scope = getLockScope(statement)
	}
	err = runChange(host, scope, func(c *change) error {
		c.result.Command = handler.command
		defer func() { result = c.result }()
		return handler.run(c)
	})
	return result, err
}

// handler runs one statement, which it may modify.
type handler struct {
	command string
	run     func(c *change) error
	// isUnlocked is set if the statement leaves the catalog alone, or locks it itself.
	isUnlocked bool
}

func newHandler[T any](command string, statement T, run func(*change, T) error) *handler {
	return &handler{command: command, run: func(c *change) error { return run(c, statement) }}
}

func (h *handler) withoutLock() *handler {
	h.isUnlocked = true
	return h
}

func findHandler(statement *ast.Node) *handler {
	switch node := statement.GetNode().(type) {
	case *ast.Node_CreateStmt:
		return newHandler("CREATE TABLE", node.CreateStmt, (*change).createTable)
	case *ast.Node_CreateTableAsStmt:
		return newHandler("CREATE TABLE AS", node.CreateTableAsStmt, (*change).createTableAs)
	case *ast.Node_SelectStmt:
		if node.SelectStmt.IntoClause != nil {
			return newHandler("CREATE TABLE AS", statement, (*change).selectInto)
		}
	case *ast.Node_IndexStmt:
		return newHandler("CREATE INDEX", node.IndexStmt, (*change).createIndex)
	case *ast.Node_CreateSchemaStmt:
		return newHandler("CREATE SCHEMA", node.CreateSchemaStmt, (*change).createSchema)
	case *ast.Node_CreateSeqStmt:
		return newHandler("CREATE SEQUENCE", node.CreateSeqStmt, (*change).createSequence)
	case *ast.Node_AlterSeqStmt:
		return newHandler("ALTER SEQUENCE", node.AlterSeqStmt, (*change).alterSequence)
	case *ast.Node_CreateFunctionStmt:
		if node.CreateFunctionStmt.IsProcedure {
			return newHandler("CREATE PROCEDURE", node.CreateFunctionStmt, (*change).createFunction)
		}
		return newHandler("CREATE FUNCTION", node.CreateFunctionStmt, (*change).createFunction)
	case *ast.Node_AlterFunctionStmt:
		return newHandler("ALTER "+GetKeyword(node.AlterFunctionStmt.Objtype), node.AlterFunctionStmt, (*change).alterFunction)
	case *ast.Node_CreateTrigStmt:
		return newHandler("CREATE TRIGGER", node.CreateTrigStmt, (*change).createTrigger)
	case *ast.Node_ViewStmt:
		return newHandler("CREATE VIEW", node.ViewStmt, (*change).createView)
	case *ast.Node_CreateEnumStmt:
		return newHandler("CREATE TYPE", node.CreateEnumStmt, (*change).createEnum)
	case *ast.Node_CompositeTypeStmt:
		return newHandler("CREATE TYPE", node.CompositeTypeStmt, (*change).createComposite)
	case *ast.Node_CreateDomainStmt:
		return newHandler("CREATE DOMAIN", node.CreateDomainStmt, (*change).createDomain)
	case *ast.Node_AlterDomainStmt:
		return newHandler("ALTER DOMAIN", node.AlterDomainStmt, (*change).alterDomain)
	case *ast.Node_DiscardStmt:
		if node.DiscardStmt.Target == ast.DiscardMode_DISCARD_TEMP {
			return newHandler("DISCARD TEMP", node.DiscardStmt, (*change).discardTemporary).withoutLock()
		}
	case *ast.Node_LockStmt:
		return newHandler("LOCK TABLE", node.LockStmt, (*change).lockTables).withoutLock()
	case *ast.Node_AlterEnumStmt:
		return newHandler("ALTER TYPE", node.AlterEnumStmt, (*change).alterEnum)
	case *ast.Node_AlterTableStmt:
		return newHandler("ALTER "+GetKeyword(node.AlterTableStmt.Objtype), node.AlterTableStmt, (*change).alterTable)
	case *ast.Node_RenameStmt:
		return newHandler("ALTER "+GetKeyword(getRenamedKind(node.RenameStmt)), node.RenameStmt, (*change).rename)
	case *ast.Node_AlterObjectSchemaStmt:
		return newHandler("ALTER "+GetKeyword(node.AlterObjectSchemaStmt.ObjectType), node.AlterObjectSchemaStmt, (*change).setSchema)
	case *ast.Node_AlterOwnerStmt:
		return newHandler("ALTER "+GetKeyword(node.AlterOwnerStmt.ObjectType), node.AlterOwnerStmt, (*change).alterOwner)
	case *ast.Node_DropStmt:
		return newHandler("DROP "+GetKeyword(node.DropStmt.RemoveType), node.DropStmt, (*change).drop)
	case *ast.Node_TruncateStmt:
		return newHandler("TRUNCATE TABLE", node.TruncateStmt, (*change).truncate)
	case *ast.Node_CommentStmt:
		return newHandler("COMMENT", node.CommentStmt, (*change).setComment)
	case *ast.Node_CreateExtensionStmt:
		return newHandler("CREATE EXTENSION", node.CreateExtensionStmt, (*change).createExtension)
	case *ast.Node_CreatePublicationStmt:
		return newHandler("CREATE PUBLICATION", node.CreatePublicationStmt, (*change).createPublication)
	case *ast.Node_AlterPublicationStmt:
		return newHandler("ALTER PUBLICATION", node.AlterPublicationStmt, (*change).alterPublication)
	case *ast.Node_CreateSubscriptionStmt:
		return newHandler("CREATE SUBSCRIPTION", node.CreateSubscriptionStmt, (*change).createSubscription)
	case *ast.Node_AlterSubscriptionStmt:
		return newHandler("ALTER SUBSCRIPTION", node.AlterSubscriptionStmt, (*change).alterSubscription)
	case *ast.Node_DropSubscriptionStmt:
		return newHandler("DROP SUBSCRIPTION", node.DropSubscriptionStmt, (*change).dropSubscription)
	case *ast.Node_ConstraintsSetStmt:
		return newHandler("SET CONSTRAINTS", node.ConstraintsSetStmt, (*change).setConstraints).withoutLock()
	case *ast.Node_VacuumStmt:
		if node.VacuumStmt.IsVacuumcmd {
			return newHandler("VACUUM", node.VacuumStmt, (*change).vacuum).withoutLock()
		}
		return newHandler("ANALYZE", node.VacuumStmt, (*change).vacuum).withoutLock()
	}
	return findClusterHandler(statement)
}

func findClusterHandler(statement *ast.Node) *handler {
	verbs := map[bool]string{true: "GRANT", false: "REVOKE"}
	switch node := statement.GetNode().(type) {
	case *ast.Node_CreatedbStmt:
		return newHandler("CREATE DATABASE", node.CreatedbStmt, (*change).createDatabase)
	case *ast.Node_DropdbStmt:
		return newHandler("DROP DATABASE", node.DropdbStmt, (*change).dropDatabase).withoutLock()
	case *ast.Node_CreateRoleStmt:
		return newHandler("CREATE ROLE", node.CreateRoleStmt, (*change).createRole)
	case *ast.Node_AlterRoleStmt:
		return newHandler("ALTER ROLE", node.AlterRoleStmt, (*change).alterRole)
	case *ast.Node_AlterRoleSetStmt:
		return newHandler("ALTER ROLE", node.AlterRoleSetStmt, (*change).alterRoleSetting)
	case *ast.Node_DropRoleStmt:
		return newHandler("DROP ROLE", node.DropRoleStmt, (*change).dropRoles)
	case *ast.Node_GrantRoleStmt:
		return newHandler(verbs[node.GrantRoleStmt.IsGrant]+" ROLE", node.GrantRoleStmt, (*change).grantRoles)
	case *ast.Node_GrantStmt:
		return newHandler(verbs[node.GrantStmt.IsGrant], node.GrantStmt, (*change).grantPrivileges)
	case *ast.Node_AlterDefaultPrivilegesStmt:
		return newHandler("ALTER DEFAULT PRIVILEGES", node.AlterDefaultPrivilegesStmt, (*change).alterDefaultPrivileges)
	case *ast.Node_DropOwnedStmt:
		return newHandler("DROP OWNED", node.DropOwnedStmt, (*change).dropOwned)
	case *ast.Node_ReassignOwnedStmt:
		return newHandler("REASSIGN OWNED", node.ReassignOwnedStmt, (*change).reassignOwned)
	}
	return nil
}

// IsReadOnly reports whether a statement for Execute is allowed in a read-only transaction.
func IsReadOnly(statement *ast.Node) bool {
	return statement.GetConstraintsSetStmt() != nil || statement.GetVacuumStmt() != nil || statement.GetLockStmt() != nil
}
