package ddl

import (
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
)

func (c *change) createExtension(statement *ast.CreateExtensionStmt) error {
	name := statement.Extname
	if name == "plpgsql" || c.schema.FindExtension(name) != nil {
		return c.skipIf(statement.IfNotExists, sqlerr.New(sqlerr.DuplicateObject, `extension "%s" already exists`, name), sqlerr.DuplicateObject)
	}
	definition := catalog.FindExtensionDefinition(name)
	if definition == nil {
		return sqlerr.NewUnsupported(`extension "%s"`, name)
	}
	options, err := mapOptions(statement.Options)
	if err != nil {
		return err
	}
	if !c.access.HasAny(c.schema.GetDatabase(), catalog.Create) {
		return newDenial(`permission denied to create extension "%s"`, name).WithHint("The role needs the CREATE privilege on the current database.")
	}
	schemaName := options["schema"].GetArg().GetString_().GetSval()
	if strings.HasPrefix(schemaName, catalog.TemporarySchemaAlias) {
		return sqlerr.NewUnsupported("an extension in a temporary schema")
	}
	schema, err := c.resolveCreationSchema(schemaName)
	if err != nil {
		return err
	}
	extension := &catalog.Extension{Header: catalog.Header{OID: c.allocateOIDs(1), Schema: schema.OID, Name: name, Comment: definition.Comment}}
	if catalog.GetDefinedType(extension) != nil {
		if err := c.checkTypeName(schema.OID, name); err != nil {
			return err
		}
	}
	if err := c.storeObject(extension); err != nil {
		return err
	}
	for _, member := range definition.Functions {
		if err := c.createExtensionFunction(extension, member); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) createExtensionFunction(extension *catalog.Extension, member catalog.ExtensionFunction) error {
	node, err := parser.ParseOne("CREATE FUNCTION " + member.Declaration + " STRICT LANGUAGE sql AS ''")
	if err != nil {
		return err
	}
	function, err := c.defineFunction(node.GetCreateFunctionStmt(), extension.Schema)
	if err != nil {
		return err
	}
	var parameters []string
	for index := range function.Arguments {
		parameters = append(parameters, "$"+strconv.Itoa(index+1))
	}
	function.Extension, function.Body = extension.OID, "SELECT pg_catalog."+member.Builtin+"("+strings.Join(parameters, ", ")+")"
	function.Owner, function.HasTrustedOwner = catalog.BootstrapRoleOID, true // The role that installs an extension must not replace its functions.
	overloads := c.schema.FindFunctions(nil, c.schema.GetSchemaName(extension.Schema), function.Name)
	if existing := catalog.FindOverload(overloads, function.GetInputTypes()); existing != nil {
		if extension.Name != "uuid-ossp" || existing.Body != function.Body || catalog.GetOwner(existing) != c.access.Role.OID {
			return newDuplicateFunctionError(function.Name)
		}
		function.OID = existing.OID // Catalog version 1 stores the function of uuid-ossp without its extension.
	}
	return c.storeObject(function)
}

func (c *change) resolveExtension(name string) (catalog.Object, error) {
	if extension := c.schema.FindExtension(name); extension != nil {
		return extension, nil
	} else if name == "plpgsql" {
		return nil, sqlerr.NewUnsupported(`changing extension "plpgsql"`)
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, `extension "%s" does not exist`, name)
}
