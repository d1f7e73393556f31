package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/inverted"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// methodOptions lists the storage parameters that only one method has, other than B-tree.
var methodOptions = map[catalog.IndexMethod][]string{
	catalog.GIN: {"fastupdate", "gin_pending_list_limit"}, catalog.BRIN: {"autosummarize", "pages_per_range"},
}

// resolveIndexMethod returns the method of statement, which must support all its clauses.
func resolveIndexMethod(statement *ast.IndexStmt) (catalog.IndexMethod, error) {
	name := cmp.Or(statement.AccessMethod, "btree")
	method := catalog.IndexMethod(name)
	isOrdered := func(node *ast.Node) bool {
		return node.GetIndexElem().Ordering > ast.SortByDir_SORTBY_DEFAULT || node.GetIndexElem().NullsOrdering > ast.SortByNulls_SORTBY_NULLS_DEFAULT
	}
	switch {
	case name == "btree":
		method = ""
	case method == catalog.Hash && len(statement.IndexParams) > 1:
		return "", sqlerr.New(sqlerr.FeatureNotSupported, `access method "hash" does not support multicolumn indexes`)
	case method != catalog.Hash && methodOptions[method] == nil:
		return "", sqlerr.NewUnsupported(`index access method "%s"`, name)
	case statement.Unique || len(statement.IndexIncludingParams) > 0 || slices.ContainsFunc(statement.IndexParams, isOrdered):
		return "", sqlerr.New(sqlerr.FeatureNotSupported, `access method "%s" does not support unique indexes, included columns or an order`, name)
	}
	for _, node := range statement.Options {
		if err := checkIndexOption(method, node.GetDefElem()); err != nil {
			return "", err
		}
	}
	return method, nil
}

func newMissingClassError(t *types.Type, method catalog.IndexMethod) error {
	return sqlerr.New(sqlerr.UndefinedObject, `data type %s has no default operator class for access method "%s"`, t.GetSQLName(), cmp.Or(method, "btree"))
}

// checkKeyType fails unless an index of method can have key.
func checkKeyType(method catalog.IndexMethod, key *catalog.IndexKey) error {
	t := key.Type
	switch class := inverted.FindClass(key.OperatorClass, t); {
	case method == catalog.GIN && class != nil && !class.AcceptsType(t):
		return sqlerr.New(sqlerr.DatatypeMismatch, `operator class "%s" does not accept data type %s`, class.Name, t.GetSQLName())
	case method == catalog.GIN && class == nil, !t.IsOrdered(), method == catalog.Hash && t.Category == types.CategoryBitString,
		method == catalog.BRIN && (t.Element != nil || t.Category == types.CategoryEnum || t.Is(types.Bool) || t.Is(types.JSONB)):
		return newMissingClassError(t, method)
	}
	return checkColumnType("expression", t)
}

// resolveOperatorClass records in key the operator class of element, if it names one.
func (e *editor) resolveOperatorClass(method catalog.IndexMethod, element *ast.IndexElem, key *catalog.IndexKey) error {
	name := getLastName(element.Opclass)
	switch class := inverted.FindClass(name, types.Unknown); {
	case name == "":
	case len(element.Opclassopts) > 0:
		return sqlerr.NewUnsupported(`operator class "%s" with options`, name)
	case (method == "" || method == catalog.Hash) && getOperatorClassType(name) != nil, method == catalog.GIN && class != nil && class.Extension == "":
		key.OperatorClass = name
	case method == catalog.GIN && class != nil && e.schema.FindExtension(class.Extension) != nil:
		key.OperatorClass, key.Extension = name, e.schema.FindExtension(class.Extension).GetHeader().OID
	case class != nil:
		return newUnknownClassError(name, method)
	case method == catalog.BRIN && strings.HasSuffix(name, brinClassSuffix):
		return checkBRINClass(name, key.Type)
	default:
		return sqlerr.NewUnsupported(`operator class "%s"`, name)
	}
	return nil
}

func newUnknownClassError(name string, method catalog.IndexMethod) error {
	return sqlerr.New(sqlerr.UndefinedObject, `operator class "%s" does not exist for access method "%s"`, name, cmp.Or(method, "btree"))
}

// brinClassSuffix follows the name of a type in that of its default class.
const brinClassSuffix = "_minmax_ops"

// checkBRINClass fails unless the class called name accepts t, as the B-tree class of its type would.
func checkBRINClass(name string, t *types.Type) error {
	key := &catalog.IndexKey{OperatorClass: strings.TrimSuffix(name, brinClassSuffix) + "_ops"}
	key.Type = t
	if getOperatorClassType(key.OperatorClass) == nil {
		return newUnknownClassError(name, catalog.BRIN)
	} else if _, err := findComparisonType(&catalog.Index{}, key); err != nil {
		return sqlerr.New(sqlerr.DatatypeMismatch, `operator class "%s" does not accept data type %s`, name, t.GetSQLName())
	}
	return nil
}
