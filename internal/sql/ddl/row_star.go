package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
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
	// The argument of a star is copied, so the stars inside it come first.
	for _, message := range slices.Backward(listNodes[proto.Message](root)) {
		expandListItems(message, func(node *ast.Node) []*ast.Node {
			star := cmp.Or(node.GetResTarget().GetVal(), node).GetAIndirection()
			fields, isStar := bindings.RowStars[star]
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
	if text, err := definition.DeparseTree(root); err == nil {
		definition.Expression = new(*definition.Expression)
		definition.Text = text
	}
	return definition
}

func newRowField(star *ast.A_Indirection, source catalog.ColumnName) *ast.Node {
	if source.Relation != "" {
		return oliphant.MakeColumnRefNode(newNameNodes(source.Relation, source.Name), 0)
	}
	selection := proto.CloneOf(star)
	selection.Indirection[len(selection.Indirection)-1] = oliphant.MakeStrNode(source.Name)
	return &ast.Node{Node: &ast.Node_AIndirection{AIndirection: selection}}
}
