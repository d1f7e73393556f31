package ddl

import (
	"fmt"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// uuidFunction is what applications use of the extension uuid-ossp.
const uuidFunction = "uuid_generate_v4"

// createExtension accepts the extensions that applications create to generate UUIDs.
func (c *change) createExtension(statement *ast.CreateExtensionStmt) error {
	exists := func() error {
		return c.skipIf(statement.IfNotExists, sqlerr.New(sqlerr.DuplicateObject, `extension "%s" already exists`, statement.Extname), sqlerr.DuplicateObject)
	}
	switch statement.Extname {
	case "plpgsql":
		return exists()
	case "pgcrypto":
		c.sendWarning(sqlerr.Warning, `extension "pgcrypto" provides only gen_random_uuid()`)
		return nil
	case "uuid-ossp":
	default:
		return sqlerr.NewUnsupported(`extension "%s"`, statement.Extname)
	}
	options, err := mapOptions(statement.Options)
	if err != nil {
		return err
	}
	schema, err := c.resolveCreationSchema(options["schema"].GetArg().GetString_().GetSval())
	if err != nil {
		return err
	} else if len(c.schema.FindFunctions(nil, schema.Name, uuidFunction)) > 0 {
		return exists()
	}
	definition, err := parser.ParseOne(fmt.Sprintf("CREATE FUNCTION %s.%s() RETURNS uuid LANGUAGE sql AS 'SELECT pg_catalog.gen_random_uuid()'",
		types.QuoteIdentifier(schema.Name), uuidFunction))
	if err != nil {
		return err
	}
	c.sendWarning(sqlerr.Warning, `extension "uuid-ossp" provides only %s()`, uuidFunction)
	return c.createFunction(definition.GetCreateFunctionStmt())
}
