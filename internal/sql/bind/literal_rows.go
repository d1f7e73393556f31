package bind

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// literalItemsPerNode is the number of items of parser.LiteralRows that take the memory of one expression.
const literalItemsPerNode = 8

// literalColumn converts the items of one column of parser.LiteralRows.
type literalColumn struct {
	target *types.Type
	// cast is that from source, the type of the last item.
	source     *types.Type
	cast       builtin.Cast
	conversion *builtin.Function
}

// convertItem gives item the type of the column. If the result depends on the session, it leaves item alone and returns
// the conversion for each execution.
func (l *literalColumn) convertItem(b *Binder, environment builtin.Session, usage *LiteralUsage, item *parser.LiteralItem) *builtin.Function {
	if item.Value.IsNull() {
		return nil
	}
	if item.Type != l.source {
		l.source, l.cast = item.Type, failure.Must(builtin.ResolveCast(item.Type, l.target, builtin.Assignment))
		l.cast.Convert = b.withLabelCheck(l.cast.Convert, l.target)
		l.conversion = nil
	}
	usage.DependsOnSession = false
	value := failure.Must(l.cast.Apply(environment, item.Value))
	if usage.DependsOnSession {
		if l.conversion == nil {
			l.conversion = &builtin.Function{Result: l.target, Call1: l.cast.Convert}
		}
		return l.conversion
	}
	b.AddConversion(item.Value, value)
	item.Value = value
	return nil
}

// bindLiteralRows makes n.LiteralRows the source of n, and returns its columns, with nil for DEFAULT.
func (n *insertionBinder) bindLiteralRows(s *scope, targets []*catalog.Column) []*tree.Expression {
	items, width := n.LiteralRows.Items, n.LiteralRows.Width
	slots, values := tree.NewSlotRange(n.AllocateSlots(width), width), make([]*tree.Expression, width)
	conversions := make([]*builtin.Function, len(items))
	environment, usage := n.host.NewLiteralEnvironment(n.Namespace, false)
	for position, target := range targets[:min(width, len(targets))] {
		if NamesObjects(target.Type) {
			panic(failure.NewUnsupported("a list of object names")) // Only a bound constant records its dependency.
		}
		if items[position].Type != nil {
			values[position] = tree.NewSlot(slots[position], target.Type)
		}
		column := literalColumn{target: target.Type}
		for index := position; index < len(items); index += width {
			conversions[index] = column.convertItem(n.Binder, environment, usage, &items[index])
		}
	}
	n.NodeCount += cap(items) / literalItemsPerNode
	n.Source = s.bindQuery(&ast.SelectStmt{}, func(_ *scope, q *tree.Query) {
		q.From = &tree.FromNode{Source: &tree.LiteralRowsSource{Items: items, Conversions: conversions, Slots: slots}, Provides: slots}
	})
	return values
}
