package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// acceptedDatabaseOptions holds, in lower case, the values that describe every database.
var acceptedDatabaseOptions = map[string][]string{
	"template": {"template0", "template1"}, "encoding": {"utf8", "utf-8", "unicode"}, "tablespace": {"pg_default"},
	"locale_provider": {"builtin"}, "builtin_locale": {"c.utf-8"}, "locale": {"c.utf-8"}, "lc_ctype": {"c.utf-8"}, "lc_collate": {"c", "posix", "c.utf-8"},
	"strategy": {"wal_log", "file_copy"}, "connection_limit": {"-1"}, "allow_connections": {"true"}, "is_template": {"false"},
}

func (c *change) createDatabase(statement *ast.CreatedbStmt) error {
	if !c.access.IsSuperuser() && !c.access.Role.CanCreateDatabase {
		return newDenial("permission denied to create database")
	} else if c.schema.FindDatabase(statement.Dbname) != nil {
		return sqlerr.New(sqlerr.DuplicateDatabase, `database "%s" already exists`, statement.Dbname)
	}
	owner := c.access.Role
	for _, node := range statement.Options {
		var err error
		switch option := node.GetDefElem(); {
		case option.Arg == nil:
		case option.Defname == "owner":
			owner, err = c.resolveNewOwner(&ast.RoleSpec{Roletype: ast.RoleSpecType_ROLESPEC_CSTRING, Rolename: getOptionText(option)})
		case !slices.Contains(acceptedDatabaseOptions[option.Defname], strings.ToLower(getOptionText(option))):
			err = sqlerr.NewUnsupported(`CREATE DATABASE with %s "%s"`, strings.ToUpper(option.Defname), getOptionText(option))
		}
		if err != nil {
			return err
		}
	}
	database := &catalog.Database{Header: catalog.Header{OID: c.allocateOIDs(2), Name: statement.Dbname, Owner: owner.OID}}
	if err := c.storeObject(database); err != nil {
		return err
	}
	public := catalog.NewPublicSchema(database.GetPublicSchemaOID(), owner.OID)
	public.Database = database.OID
	data, err := catalog.Encode(public)
	if err != nil {
		return err
	}
	return c.writeObject(public, data)
}

// dropDatabase waits for the sessions before it locks the catalog, because one that ends locks it to drop its temporary schema.
func (c *change) dropDatabase(statement *ast.DropdbStmt) error {
	if c.schema.FindDatabase(statement.Dbname) != nil {
		if _, err := c.drainDatabase(statement); err != nil {
			return err
		}
	}
	return runChange(c.host, clusterScope, func(locked *change) error {
		database, err := locked.drainDatabase(statement)
		if database == nil {
			return err
		}
		return locked.removeDatabase(database)
	})
}

// drainDatabase returns the database of statement once no session uses it, or nil if IF EXISTS skips it.
func (c *change) drainDatabase(statement *ast.DropdbStmt) (*catalog.Database, error) {
	database, err := c.schema.ResolveDatabase(statement.Dbname)
	switch {
	case err != nil:
		return nil, c.skipIf(statement.MissingOk, err, sqlerr.InvalidCatalogName)
	case database == c.schema.GetDatabase():
		return nil, sqlerr.New(sqlerr.ObjectInUse, "cannot drop the currently open database")
	case database.OID < catalog.FirstUserOID:
		return nil, sqlerr.NewUnsupported(`dropping the predefined database "%s"`, database.Name)
	}
	if err := c.access.CheckOwner(database); err != nil {
		return nil, err
	}
	isForced := slices.ContainsFunc(statement.Options, func(option *ast.Node) bool { return option.GetDefElem().Defname == "force" })
	if err := c.host.DrainSessions(database, isForced); err != nil {
		return nil, err
	}
	return database, nil
}

func (c *change) removeDatabase(database *catalog.Database) error {
	members, err := c.schema.SelectDatabase(database.OID)
	if err == nil {
		err = checkNoSubscription(catalog.List[catalog.Object](members))
	}
	if err != nil {
		return err
	}
	for _, object := range catalog.List[catalog.Object](members) {
		if owner, isTable := object.(*catalog.Table); isTable {
			if err := c.dropStorage(owner.ListIndexes()...); err != nil {
				return err
			}
		}
		if object.GetKind() != "index" && members.GetContainingDatabase(object) == database.OID {
			// The catalog is not decoded in between, because the remaining objects may use deleted types.
			if err := c.host.GetTransaction().WriteCatalog(c.host.GetContext(), object.GetHeader().GetObjectID(), nil); err != nil {
				return err
			}
		}
	}
	if err := c.dropAllocations(members); err != nil {
		return err
	}
	return c.writeObject(database, nil)
}
