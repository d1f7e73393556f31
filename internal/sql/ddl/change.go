package ddl

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// maxNameLength is PostgreSQL's NAMEDATALEN - 1.
const maxNameLength = 63

// change is the state of one statement.
type change struct {
	host     Host
	scope    lockScope
	database types.OID
	path     catalog.SearchPath
	access   *catalog.Access
	// schema includes everything that the statement has stored so far.
	schema      *catalog.Catalog
	allocations *catalog.Allocations
	// allocationError fails the statement, and each write of an object.
	allocationError error
	result          Result
	// isAdditive is set if the statement only adds privileges, comments, columns or indexes, and has read no row.
	// See kv.Txn.ExtendCatalog.
	isAdditive bool
	// isAnnotation is set if running statements stay valid under an additive change too, as under GRANT and COMMENT.
	isAnnotation bool
	// allowsPendingChecks permits a change of a table that has deferred foreign-key checks. A check finds its constraint by OID
	// when it runs, so the change must keep the types of the key columns, or drop the constraint.
	allowsPendingChecks bool
	// ignoresDefinitions is set for DROP, which runs no definition of the objects that it names.
	ignoresDefinitions bool
	// hasPermanentChange is set once an object that is not temporary has changed, and hasReplacement if that was not additive.
	hasPermanentChange, hasReplacement bool
	// hasSharedChange is set once a role or a database has changed.
	hasSharedChange bool
	// changedNames lists the objects to write besides those of catalog.Catalog.ListChangedNames.
	changedNames []kv.ObjectID
	// suppressesNotices suppresses notices.
	suppressesNotices bool
	// storedQueries lists the views and routines that checkPrintable prints at the end of the statement.
	storedQueries []types.OID
	// definedTexts holds the definitions that the statement has created, whose meaning checkMeaningsKept does not compare.
	definedTexts map[string]bool
	// retypedTable, in a statement with ALTER COLUMN TYPE, is the table with the columns from before the statement and its current rows.
	retypedTable *catalog.Table
	// isUpgrade is set in the upgrade, which no existing definition may fail.
	isUpgrade bool
}

func runChange(host Host, scope lockScope, run func(c *change) error) (err error) {
	c := &change{host: host, scope: scope, definedTexts: map[string]bool{}}
	if scope != noScope {
		progress := host.GetProgress()
		if progress.isRunning {
			return sqlerr.NewUnsupported("a schema change within another schema change")
		}
		progress.isRunning = true
		defer func() { *progress = Progress{} }()
		if err := lockCatalog(host, scope); err != nil {
			return err
		}
	}
	if c.schema, err = host.LoadCatalog(); err != nil {
		return err
	}
	before := c.schema
	c.path, c.access = host.GetSearchPath(), host.GetAccess()
	if c.access == catalog.NoAccess && host.GetSessionRole() != 0 {
		return newDenial("permission denied: the current role no longer exists or may not be set")
	}
	c.database, c.allocations = before.GetDatabase().OID, before.GetAllocations()
	if err := run(c); err != nil || c.schema == before {
		return cmp.Or(c.allocationError, err)
	}
	if !c.isUpgrade {
		if err := cmp.Or(c.checkMeaningsKept(before), c.checkPrintable(before)); err != nil {
			return err
		}
	}
	if err := c.recordEarlierWrites(before); err != nil || c.allocationError != nil {
		return cmp.Or(c.allocationError, err)
	}
	if c.hasPermanentChange {
		whole := kv.WholeCatalog
		if !c.hasSharedChange {
			whole = kv.GetDatabaseCatalog(before.GetDatabase().GetObjectID())
		}
		if err := c.writeEntry(whole, nil, !c.hasReplacement); err != nil {
			return err
		}
		for _, name := range append(c.changedNames, c.schema.ListChangedNames(before)...) {
			if err := c.writeEntry(name, nil, false); err != nil {
				return err
			}
		}
	}
	data, err := catalog.Encode(c.allocations)
	if err != nil {
		return err
	}
	return host.GetTransaction().WriteCatalog(host.GetContext(), catalog.GetAllocationsID(c.database), data)
}

// storeObject writes an object that the statement owns.
func (c *change) storeObject(object catalog.Object) error {
	if c.schema.GetObject(object.GetHeader().OID) == nil && object.GetKind() != "role" {
		c.initializeOwner(object)
	}
	if table, ok := object.(*catalog.Table); ok {
		table.Revision++
		table.Link()
	}
	if current, ok := c.schema.GetObject(object.GetHeader().OID).(*catalog.Sequence); ok {
		if err := table.ReplaceCounter(c.host, c.host.GetSequences(), current, object.(*catalog.Sequence)); err != nil {
			return err
		}
	}
	if oid := object.GetHeader().OID; findQuery(object).Expression != nil && !slices.Contains(c.storedQueries, oid) {
		c.storedQueries = append(c.storedQueries, oid)
	}
	data, err := catalog.Encode(object)
	if err != nil {
		return err
	}
	return c.writeObject(object, data)
}

func (c *change) writeObject(object catalog.Object, data []byte) error {
	if old := c.schema.GetTable(object.GetHeader().OID); old != nil && !slices.Contains(layoutPreservingCommands, c.result.Command) {
		if err := c.checkTableUnused(old); err != nil {
			return err
		}
	}
	return c.writeUnchecked(object, data, c.isAdditive)
}

// layoutPreservingCommands may change a table that a running statement uses.
var layoutPreservingCommands = []string{"COMMENT", "GRANT", "REVOKE", "CREATE TRIGGER"}

func (c *change) checkTableUnused(target *catalog.Table) error {
	if err := c.host.CheckTableUnused(target, c.result.Command, c.allowsPendingChecks); err != nil {
		return err
	}
	if !c.allowsPendingChecks && c.host.GetDeferredChecks().IsPending(target.OID) {
		return sqlerr.New(sqlerr.ObjectInUse, `cannot %s "%s" because it has pending trigger events`, c.result.Command, target.Name)
	}
	return nil
}

func (c *change) writeUnchecked(object catalog.Object, data []byte, isAdditive bool) (err error) {
	header, before := object.GetHeader(), c.schema
	if c.allocationError != nil {
		return c.allocationError
	}
	if isAdditive && (c.isAnnotation || c.result.Command == "GRANT" || c.result.Command == "COMMENT") {
		err = c.host.GetTransaction().AnnotateCatalog(c.host.GetContext(), header.GetObjectID(), data)
	} else {
		err = c.writeEntry(header.GetObjectID(), data, isAdditive)
	}
	if err != nil {
		return err
	}
	if c.schema, err = c.host.LoadCatalog(); err != nil {
		return err
	}
	if schema := cmp.Or(header.Schema, header.OID); !before.IsTemporary(schema) && !c.schema.IsTemporary(schema) {
		c.hasPermanentChange, c.hasReplacement = true, c.hasReplacement || !isAdditive
		switch before.GetObject(header.OID).(type) {
		case *catalog.Role, *catalog.Schema:
			if c.changedNames = []kv.ObjectID{c.schema.GetSchemaAccessObjectID()}; c.scope >= sharedObjectScope {
				c.changedNames = []kv.ObjectID{catalog.RoleAccessObjectID}
			}
		}
	}
	switch object.(type) {
	case *catalog.Role, *catalog.Database:
		c.hasSharedChange = c.scope >= sharedObjectScope // Default privileges belong to one database.
	}
	return nil
}

func (c *change) writeEntry(id kv.ObjectID, data []byte, isAdditive bool) error {
	if isAdditive {
		return c.host.GetTransaction().ExtendCatalog(c.host.GetContext(), id, data)
	}
	return c.host.GetTransaction().WriteCatalog(c.host.GetContext(), id, data)
}

// updateObject stores the object with oid after modify has changed a copy. It does nothing if the object is gone.
func updateObject[T catalog.Object](c *change, oid types.OID, modify func(object T) error) error {
	if err := c.lockSharedObject(c.schema.GetObject(oid)); err != nil {
		return err
	}
	current, exists := c.schema.GetObject(oid).(T)
	if !exists {
		return nil
	}
	object, err := catalog.Clone(c.schema, current)
	if err != nil {
		return err
	}
	if err := modify(object); err != nil {
		return err
	}
	return c.storeObject(object)
}

// updateHeader is update for the header of any object, indexes included.
func (c *change) updateHeader(object catalog.Object, modify func(header *catalog.Header)) error {
	oid := object.GetHeader().OID
	if index, ok := object.(*catalog.Index); ok {
		return updateObject(c, index.Table.OID, func(table *catalog.Table) error {
			modify(&findIndex(table, oid).Header)
			return nil
		})
	}
	return updateObject(c, oid, func(object catalog.Object) error {
		modify(object.GetHeader())
		return nil
	})
}

// invalidateTable makes concurrent transactions that use a table retry.
func (c *change) invalidateTable(oid types.OID) error {
	current := c.schema.GetTable(oid)
	if current == nil {
		return nil
	}
	revised, err := catalog.Clone(c.schema, current)
	if err != nil {
		return err
	}
	revised.Revision++
	data, err := catalog.Encode(revised)
	if err != nil {
		return err
	}
	return c.writeUnchecked(revised, data, false)
}

// skipIf turns err into a notice if isOptional, which stands for IF EXISTS or IF NOT EXISTS, and err has
// one of codes. err must come from the lookup of a name: nothing undoes the writes of a step that has failed.
func (c *change) skipIf(isOptional bool, err error, codes ...sqlerr.Code) error {
	if failure, ok := errors.AsType[*sqlerr.Error](err); ok && isOptional {
		for _, code := range codes {
			if failure.Code == code {
				c.sendNotice("%s, skipping", failure.Message)
				return nil
			}
		}
	}
	return err
}

// skipMissing is skipIf for IF EXISTS.
func (c *change) skipMissing(isOptional bool, err error) error {
	return c.skipIf(isOptional, err,
		sqlerr.UndefinedTable, sqlerr.UndefinedObject, sqlerr.UndefinedColumn, sqlerr.UndefinedFunction, sqlerr.InvalidSchemaName)
}

func (c *change) sendNotice(format string, arguments ...any) {
	if c.suppressesNotices {
		return
	}
	notice := sqlerr.New(sqlerr.SuccessfulCompletion, format, arguments...)
	notice.Severity = "NOTICE"
	c.host.SendNotice(notice)
}

func (c *change) sendWarning(code sqlerr.Code, format string, arguments ...any) {
	c.host.SendNotice(sqlerr.NewWarning(code, format, arguments...))
}

// resolveCreationSchema returns the schema in which to create an object. name may be empty.
func (c *change) resolveCreationSchema(name string) (*catalog.Schema, error) {
	if name == catalog.TemporarySchemaAlias {
		return c.requireTemporarySchema()
	}
	schema, err := c.schema.ResolveSchema(c.path, name)
	if err != nil {
		return nil, err
	} else if isSystemSchema(schema.OID) || schema.Session != nil && !slices.Contains(c.path, schema.Name) {
		return nil, newDenial("permission denied for schema %s", schema.Name)
	}
	return schema, c.access.Check(schema, catalog.Create)
}

func isSystemSchema(oid types.OID) bool {
	return oid == catalog.SystemSchemaOID || oid == catalog.InformationSchemaOID
}

// newRelationHeader reserves the name of a table, view or sequence, with OIDs for its row types.
func (c *change) newRelationHeader(relation *ast.RangeVar) (catalog.Header, error) {
	if relation.Relpersistence == "t" {
		relation.Schemaname = cmp.Or(relation.Schemaname, catalog.TemporarySchemaAlias)
		if !strings.HasPrefix(relation.Schemaname, catalog.TemporarySchemaAlias) {
			return catalog.Header{}, sqlerr.New(sqlerr.InvalidTableDefinition, "cannot create temporary relation in non-temporary schema")
		}
	}
	schema, err := c.resolveCreationSchema(relation.Schemaname)
	if err != nil {
		return catalog.Header{}, err
	}
	header := catalog.Header{OID: c.allocateOIDs(3), Schema: schema.OID, Name: relation.Relname}
	return header, cmp.Or(c.checkRelationName(schema.OID, header.Name), c.checkTypeName(schema.OID, header.Name))
}

func (c *change) checkRelationName(schema types.OID, name string) error {
	if c.schema.FindRelation(nil, c.schema.GetSchemaName(schema), name) != nil {
		return newDuplicateRelationError(name)
	}
	return nil
}

func newDuplicateRelationError(name string) error {
	return sqlerr.New(sqlerr.DuplicateTable, `relation "%s" already exists`, name)
}

func (c *change) checkTypeName(schema types.OID, name string) error {
	if existing := c.schema.FindType(nil, c.schema.GetSchemaName(schema), name); existing != nil && existing.Element == nil {
		return sqlerr.New(sqlerr.DuplicateObject, `type "%s" already exists`, name)
	}
	return nil
}

// chooseName returns table_columns_label, shortened and numbered as PostgreSQL does until it is free.
func chooseName(table string, columns []string, label string, isTaken func(name string) bool) string {
	for suffix, number := label, 1; ; suffix, number = label+strconv.Itoa(number), number+1 {
		first, second := table, strings.Join(columns, "_")
		available := maxNameLength - len(suffix) - 1 - min(len(second), 1)
		for len(first)+len(second) > available {
			if len(first) > len(second) {
				first = first[:len(first)-1]
			} else {
				second = second[:len(second)-1]
			}
		}
		name := strings.ToValidUTF8(first, "") + "_"
		if second != "" {
			name += strings.ToValidUTF8(second, "") + "_"
		}
		if name += suffix; !isTaken(name) {
			return name
		}
	}
}

// GetKeyword returns the SQL name of a kind of object, such as MATERIALIZED VIEW.
func GetKeyword(kind ast.ObjectType) string {
	return strings.NewReplacer("OBJECT_TS", "TEXT SEARCH ", "OBJECT_", "",
		"MATVIEW", "MATERIALIZED VIEW", "FDW", "FOREIGN DATA WRAPPER", "STATISTIC_EXT", "STATISTICS", "OPCLASS", "OPERATOR CLASS",
		"OPFAMILY", "OPERATOR FAMILY", "LARGEOBJECT", "LARGE OBJECT", "DOMCONSTRAINT", "DOMAIN CONSTRAINT", "_", " ").Replace(kind.String())
}

// getOptionText returns the argument of an option as text; an option without one is "true".
func getOptionText(option *ast.DefElem) string {
	switch argument := option.Arg.GetNode().(type) {
	case *ast.Node_String_:
		return argument.String_.Sval
	case *ast.Node_Integer:
		return strconv.Itoa(int(argument.Integer.Ival))
	case *ast.Node_Float:
		return argument.Float.Fval
	case *ast.Node_Boolean:
		return strconv.FormatBool(argument.Boolean.Boolval)
	case *ast.Node_TypeName:
		return strings.Join(parser.GetNames(argument.TypeName.Names), ".")
	}
	return "true"
}

// mapOptions indexes a list of DefElem nodes by name.
func mapOptions(nodes []*ast.Node) (map[string]*ast.DefElem, error) {
	options := map[string]*ast.DefElem{}
	for _, node := range nodes {
		option := node.GetDefElem()
		if options[option.Defname] != nil {
			return nil, sqlerr.New(sqlerr.SyntaxError, "conflicting or redundant options")
		}
		options[option.Defname] = option
	}
	return options, nil
}
