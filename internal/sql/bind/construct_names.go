package bind

import (
	"fmt"
	"path"
	"regexp"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/ddl"
)

// constructNames maps the types of syntax nodes, and prefixes that end in *, to their SQL keywords.
var constructNames = map[string]string{
	"AlterCollationStmt": "ALTER COLLATION", "AlterDatabase*": "ALTER DATABASE", "AlterEventTrigStmt": "ALTER EVENT TRIGGER",
	"AlterExtension*": "ALTER EXTENSION", "AlterFdwStmt": "ALTER FOREIGN DATA WRAPPER", "AlterForeignServerStmt": "ALTER SERVER",
	"AlterObjectDependsStmt": "ALTER ... DEPENDS ON EXTENSION", "AlterOpFamilyStmt": "ALTER OPERATOR FAMILY", "AlterStatsStmt": "ALTER STATISTICS",
	"AlterTableMoveAllStmt": "ALTER TABLE ALL IN TABLESPACE", "AlterTableSpaceOptionsStmt": "ALTER TABLESPACE", "AlterTs*": "ALTER TEXT SEARCH",
	"CheckPointStmt": "CHECKPOINT", "ClosePortalStmt": "CLOSE in a routine", "CompositeTypeStmt": "CREATE TYPE for a composite type",
	"CreateAmStmt": "CREATE ACCESS METHOD", "CreateEventTrigStmt": "CREATE EVENT TRIGGER", "CreateFdwStmt": "CREATE FOREIGN DATA WRAPPER",
	"CreateForeignServerStmt": "CREATE SERVER", "CreateOpClassStmt": "CREATE OPERATOR CLASS", "CreateOpFamilyStmt": "CREATE OPERATOR FAMILY",
	"CreatePlangStmt": "CREATE LANGUAGE", "CreateRangeStmt": "CREATE TYPE AS RANGE", "CreateStatsStmt": "CREATE STATISTICS",
	"CreateTableSpaceStmt": "CREATE TABLESPACE", "CurrentOfExpr": "CURRENT OF", "DropTableSpaceStmt": "DROP TABLESPACE", "GroupingFunc": "GROUPING",
	"GroupingSet": "GROUPING SETS", "JsonFuncExpr": "JSON_EXISTS, JSON_QUERY or JSON_VALUE", "JsonIsPredicate": "IS JSON", "JsonTable": "JSON_TABLE",
	"JsonArray*": "JSON_ARRAY or JSON_ARRAYAGG", "JsonObject*": "JSON_OBJECT or JSON_OBJECTAGG", "JsonParseExpr": "JSON()",
	"RangeTableFunc": "XMLTABLE", "RangeTableSample": "TABLESAMPLE", "RefreshMatViewStmt": "REFRESH MATERIALIZED VIEW", "RuleStmt": "CREATE RULE",
	"SecLabelStmt": "SECURITY LABEL", "TransactionStmt": "transaction control in a routine", "VariableSetStmt": "SET in a routine",
	"VariableShowStmt": "SHOW in a routine", "Xml*": "an XML expression",
}

var nodeTypeWord = regexp.MustCompile(`[A-Z][a-z]*`)

// getConstructName returns the SQL keywords of an unsupported node.
func getConstructName(node *ast.Node) string {
	if definition := node.GetDefineStmt(); definition != nil {
		return "CREATE " + ddl.GetKeyword(definition.Kind)
	}
	nodeType := strings.TrimPrefix(fmt.Sprintf("%T", node.GetNode()), "*ast.Node_")
	for pattern, name := range constructNames {
		if isMatch, _ := path.Match(pattern, nodeType); isMatch {
			return name
		}
	}
	words := nodeTypeWord.FindAllString(strings.TrimSuffix(strings.TrimSuffix(nodeType, "Stmt"), "Expr"), -1)
	return strings.ToUpper(strings.Join(words, " "))
}
