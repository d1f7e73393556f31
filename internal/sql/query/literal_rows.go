package query

import (
	"context"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// literalItemsPerNode is the number of items of parser.LiteralRows that take the memory of one expression.
const literalItemsPerNode = 8

// CompileLiteralRows is Compile for the INSERT that rows stands for, whose items it converts in place. It returns nil if
// the statement must be compiled from its whole text, which also reports its errors.
func (e *Engine) CompileLiteralRows(ctx context.Context, txn kv.Txn, session *Session, rows *parser.LiteralRows) *Program {
	statement, _ := parser.ParseOne(rows.Statement)
	source := statement.GetInsertStmt().GetSelectStmt().GetSelectStmt()
	if !isPlainValuesList(source) || len(source.ValuesLists) != 1 || getFirstLocation(source.ValuesLists[0]) != rows.Offset {
		return nil
	}
	r := e.acquireCompilingRuntime(ctx, txn, session)
	defer e.releaseRuntime(r)
	p, _ := r.compileSpeculatively(nil, func(c *compiler, p *Program) {
		c.ctx, c.text, c.literalRows = ctx, rows.Statement, rows
		c.compileStatement(p, statement)
	})
	return p
}

// getFirstLocation returns the location of the first item of row if that is a constant or DEFAULT, and otherwise 0.
func getFirstLocation(row *ast.Node) int {
	first := row.GetList().GetItems()[0]
	return int(max(first.GetAConst().GetLocation(), first.GetSetToDefault().GetLocation()))
}

// literalColumn converts the items of one column of parser.LiteralRows.
type literalColumn struct {
	target *types.Type
	// cast is that from source, the type of the last item.
	source *types.Type
	cast   builtin.Cast
}

// convertItem gives item the type of the column. If the result depends on the session, it leaves item alone and returns
// the conversion for each execution.
func (l *literalColumn) convertItem(c *compiler, probe *environmentProbe, item *parser.LiteralItem) builtin.Unary {
	if item.Value.IsNull() {
		return nil
	}
	if item.Type != l.source {
		l.source, l.cast = item.Type, must(builtin.ResolveCast(item.Type, l.target, builtin.Assignment))
		l.cast.Convert = c.withLabelCheck(l.cast.Convert, l.target)
	}
	probe.isUsed = false
	value := must(l.cast.Apply(probe, item.Value))
	if probe.isUsed {
		return l.cast.Convert
	}
	item.Value = value
	return nil
}

// bindLiteralRows makes n.literalRows the source of n, and returns its columns, with nil for DEFAULT.
func (n *insertion) bindLiteralRows(s *scope, targets []*catalog.Column) []*expression {
	items, width := n.literalRows.Items, n.literalRows.Width
	slots, values := newSlotRange(n.allocateSlots(width), width), make([]*expression, width)
	conversions, probe := make([]builtin.Unary, len(items)), &environmentProbe{Runtime: n.runtime, namespace: n.namespace}
	for position, target := range targets[:min(width, len(targets))] {
		if namesObjects(target.Type) {
			panic(newUnsupported("a list of object names")) // Only a bound constant records its dependency.
		}
		if items[position].Type != nil {
			values[position] = newSlot(slots[position], target.Type)
		}
		column := literalColumn{target: target.Type}
		for index := position; index < len(items); index += width {
			conversions[index] = column.convertItem(n.compiler, probe, &items[index])
		}
	}
	n.nodeCount += cap(items) / literalItemsPerNode
	names := n.namespace
	n.source = s.bindQuery(&ast.SelectStmt{}, func(_ *scope, q *query) {
		q.from = newLeaf("Values Scan", slots, nil, float64(len(items)/width), func(next step) step {
			return func(f *frame) (err error) {
				row, environment := f.getRange(slots), &environmentProbe{Runtime: f.runtime, namespace: names}
				for start := 0; err == nil && start < len(items); start += width {
					for position := 0; err == nil && position < width; position++ {
						row[position] = items[start+position].Value
						if convert := conversions[start+position]; convert != nil {
							row[position], err = convert(environment, row[position])
						}
					}
					if err == nil {
						err = f.emit(next)
					}
				}
				return err
			}
		})
	})
	return values
}
