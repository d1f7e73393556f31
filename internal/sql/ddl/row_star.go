package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// ExpandRowStars returns definition with the fields of each (row).* of a projected relation in its text. In any other text that
// star would include the later columns.
func ExpandRowStars(host Host, schema *catalog.Catalog, definition catalog.Definition) catalog.Definition {
	if !strings.Contains(definition.Text, catalog.ProjectionAlias) {
		return definition
	}
	root, bindings, err := bindText(host, schema, definition)
	if err != nil || len(bindings.RowStars) == 0 {
		return definition
	}
	replaceRowStars(root, bindings.RowStars)
	return withSyntaxTree(definition, root)
}

// withSyntaxTree returns a copy of definition with the text of root, or definition if root cannot be printed.
func withSyntaxTree(definition catalog.Definition, root *ast.Node) catalog.Definition {
	if text, err := definition.DeparseTree(root); err == nil {
		definition.Expression = new(*definition.Expression)
		definition.Text = text
	}
	return definition
}

// replaceRowStars replaces each list item of root that is in stars by its fields.
func replaceRowStars(root *ast.Node, stars map[*ast.A_Indirection][]catalog.RowField) {
	// The argument of a star is copied, so the stars inside it come first.
	for _, message := range slices.Backward(listNodes[proto.Message](root)) {
		expandListItems(message, func(node *ast.Node) []*ast.Node {
			star := cmp.Or(node.GetResTarget().GetVal(), node).GetAIndirection()
			fields, isStar := stars[star]
			if !isStar {
				return []*ast.Node{node}
			}
			items := make([]*ast.Node, len(fields))
			for index, field := range fields {
				if items[index] = newRowField(star, field.Source); node.GetResTarget() != nil {
					items[index] = oliphant.MakeResTargetNodeWithNameAndVal(field.Name, items[index], 0)
				}
			}
			return items
		})
	}
}

// ReplaceAliasedSelections returns definition without catalog.Bindings.AliasedSelections in its text, which select the fields of
// the row type only in stored text. It must follow ExpandRowStars.
func ReplaceAliasedSelections(host Host, schema *catalog.Catalog, definition catalog.Definition) catalog.Definition {
	if !strings.Contains(definition.Text, ").") {
		return definition
	}
	root, bindings, err := bindText(host, schema, definition)
	if err != nil || len(bindings.AliasedSelections) == 0 {
		return definition
	}
	// Column aliases do not apply to the result of COALESCE.
	for selection := range bindings.AliasedSelections {
		selection.Arg = newCoalesceNode(selection.Arg)
	}
	coalesced := withSyntaxTree(definition, root)
	if !slices.ContainsFunc(listNodes[*ast.SelectStmt](root), func(query *ast.SelectStmt) bool { return len(query.GroupClause) > 0 }) {
		return coalesced
	}
	// The whole row in a grouped query is invalid, or needs a primary key that a restore adds later. References to the aliases
	// need no key, but can be ambiguous, and are invalid if the query groups by the whole row.
	replaceSelectionsByAliases(root, bindings)
	aliased := withSyntaxTree(definition, root)
	if _, _, err := bindText(host, schema, aliased); err != nil {
		return coalesced
	}
	return aliased
}

// replaceSelectionsByAliases replaces bindings.AliasedSelections in root by column references.
func replaceSelectionsByAliases(root *ast.Node, bindings *catalog.Bindings) {
	selections := bindings.AliasedSelections
	keepOutputNames(bindings, func(selection *ast.A_Indirection) bool { return selections[selection] != nil })
	stars := map[*ast.A_Indirection][]catalog.RowField{}
	for _, node := range listNodes[*ast.Node](root) {
		selection := node.GetAIndirection()
		switch fields := selections[selection]; {
		case fields == nil || slices.ContainsFunc(fields, func(field catalog.RowField) bool { return field.Source.Relation == "" }):
		case selection.Indirection[0].GetAStar() != nil:
			stars[selection] = fields
		case len(selection.Indirection) == 1:
			node.Node = newRowField(selection, fields[0].Source).Node
		default:
			selection.Arg, selection.Indirection = newRowField(selection, fields[0].Source), selection.Indirection[1:]
		}
	}
	replaceRowStars(root, stars)
}

// protectGroupedRows writes (COALESCE(x)).name for (x).name if query groups by the whole row x. PostgreSQL would read x.name, which
// is not grouped.
func protectGroupedRows(query *ast.SelectStmt, bindings *catalog.Bindings) {
	getRowName := func(node *ast.Node) string {
		reference, valueType := node.GetColumnRef(), bindings.ValueTypes[node]
		if reference == nil || valueType == nil || valueType.Category != types.CategoryComposite || bindings.References[reference] != (catalog.Resolution{}) {
			return ""
		}
		return reference.Fields[0].GetString_().GetSval()
	}
	for _, key := range query.GroupClause {
		for index, node := range query.TargetList {
			target := node.GetResTarget()
			if int(key.GetAConst().GetIval().GetIval()) == index+1 || target.Name != "" && target.Name == getLastName(key.GetColumnRef().GetFields()) && getRowName(key) == "" {
				key = target.Val
				break
			}
		}
		if getRowName(key) == "" {
			continue
		}
		for _, selection := range listNodes[*ast.A_Indirection](query) {
			if getRowName(selection.Arg) == getRowName(key) {
				selection.Arg = newCoalesceNode(selection.Arg)
			}
		}
	}
}

func newCoalesceNode(argument *ast.Node) *ast.Node {
	return &ast.Node{Node: &ast.Node_CoalesceExpr{CoalesceExpr: &ast.CoalesceExpr{Args: []*ast.Node{argument}}}}
}

func newRowField(star *ast.A_Indirection, source catalog.ColumnName) *ast.Node {
	if source.Relation != "" {
		return oliphant.MakeColumnRefNode(newNameNodes(source.Relation, source.Name), 0)
	}
	selection := proto.CloneOf(star)
	selection.Indirection[len(selection.Indirection)-1] = oliphant.MakeStrNode(source.Name)
	return &ast.Node{Node: &ast.Node_AIndirection{AIndirection: selection}}
}
