package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// getOperatorClassType returns the type whose equality the operator class called name has, or nil.
func getOperatorClassType(name string) *types.Type {
	if typeName, isClass := strings.CutSuffix(name, "_ops"); isClass {
		return types.LookupName(strings.TrimSuffix(typeName, "_pattern"))
	}
	return nil
}

// findComparisonType returns the type in which index must compare the values of key, or nil if that is their own. Only a unique
// index has results that depend on its operator class.
func findComparisonType(index *catalog.Index, key *catalog.IndexKey) (*types.Type, error) {
	classType := getOperatorClassType(key.OperatorClass)
	if classType == nil || classType.Is(key.Type) {
		return nil, nil
	}
	classFamily, keyFamily := getKeyFamily(classType), getKeyFamily(key.Type)
	if !slices.Contains([][2]string{{"text", "text"}, {"text", "citext"}, {"bpchar", "text"}}, [2]string{classFamily, keyFamily}) {
		return nil, sqlerr.New(sqlerr.DatatypeMismatch, `operator class "%s" does not accept data type %s`, key.OperatorClass, key.Type.GetSQLName())
	}
	if !index.IsDeclaredUnique() || classFamily == keyFamily {
		return nil, nil
	}
	return classType, nil
}

// applyOperatorClass turns key into a cast to the result of findComparisonType, if there is one.
func (e *editor) applyOperatorClass(index *catalog.Index, key *catalog.IndexKey) error {
	classType, err := findComparisonType(index, key)
	if classType == nil {
		return err
	}
	text := ""
	if key.Expression == nil {
		text = types.QuoteIdentifier(e.table.GetColumn(key.Column).Name)
	} else if text, err = QualifyNames(e.host, e.schema, catalog.Definition{Expression: key.Expression, Table: e.table}); err != nil {
		return err
	}
	node, err := parser.ParseExpression(text)
	if err != nil {
		return err
	}
	key.Column, key.Type, key.IsOperatorClassCast = 0, classType, true
	key.Expression, _, err = e.defineExpression(newCastNode(node, &ast.TypeName{Names: newNameNodes(classType.Name), Typemod: types.NoModifier}), keyExpression, e.table, nil)
	return err
}

// retypeOperatorClass adapts the operator class of key, whose type was oldType. A default class follows the type.
func retypeOperatorClass(index *catalog.Index, key *catalog.IndexKey, oldType *types.Type) error {
	if key.OperatorClass == oldType.Name+"_ops" || key.OperatorClass == getKeyFamily(oldType)+"_ops" {
		key.OperatorClass = ""
	}
	classType, err := findComparisonType(index, key)
	if classType != nil {
		return sqlerr.NewUnsupported(`changing a column of unique index "%s" with operator class "%s" to type %s`, index.Name, key.OperatorClass, key.Type.GetSQLName()).
			WithHint("Drop the index first, and create it again afterwards.")
	}
	return err
}
