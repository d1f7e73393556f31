package bind

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// relation is an entry of FROM as names see it.
type relation struct {
	// name is empty for a join or subquery without an alias.
	name    string
	schema  string
	columns []tree.Column
	// systemColumns can be named, but are not part of * or of the whole row.
	systemColumns []tree.Column
	// isQualifiedOnly hides the columns from unqualified names, as for the tables inside a join.
	isQualifiedOnly bool
	// rowType is the type of a whole-row reference, or nil for an anonymous record.
	rowType *types.Type
	// rowColumns, if not nil, replaces columns in a whole-row reference.
	rowColumns []tree.Column
	// projection is the syntax of a projection of a table or a view.
	projection *ast.RangeSubselect
	// isScalar makes a whole-row reference the only column, as for a function of a scalar type.
	isScalar bool
	isJoin   bool
	// join is the syntax of a join, or of the one whose USING clause has this alias.
	join *ast.JoinExpr
	// isWholeRow is set in the copy from which a whole-row reference takes its columns.
	isWholeRow bool
	// presence is NULL if an outer join has replaced the row. It is nil if none can.
	presence *tree.Expression
	node     *tree.FromNode
	// recordRead is called for each reference to a column of the target of a data change. It is nil otherwise.
	recordRead func()
	// function is the syntax of a function in FROM.
	function *ast.RangeFunction
}

// scopeLevel is a QueryLevel that is being bound.
type scopeLevel struct {
	*tree.QueryLevel
	parent     *scopeLevel
	references referenceCounts
	// subqueries holds those that can be, or be part of, a key of GROUP BY, ORDER BY or DISTINCT.
	subqueries   map[subqueryKey]*tree.Query
	namedWindows []*ast.WindowDef
	// groupValues holds the volatile keys of GROUP BY, and targetSyntax the source of each volatile output column.
	groupValues  []tree.Assignment
	targetSyntax map[*tree.Expression]*ast.Node
	// mergedColumns and wholeRows hold the values of Expression.Origin that belong to its relations.
	mergedColumns map[*tree.Column]bool
	wholeRows     map[*tree.Column]*relation
}

// referenceCounts counts the column references in a query to its own relations and to outer ones.
type referenceCounts struct{ own, outer int }

// feature is a set of constructs that only some clauses allow.
type feature uint8

const (
	allowsAggregates feature = 1 << iota
	allowsWindows
	allowsSetCalls
	// reusesVolatileCalls is set in a key of GROUP BY, ORDER BY or DISTINCT ON. See canShare.
	reusesVolatileCalls
	allowsAll = allowsAggregates | allowsWindows | allowsSetCalls
)

// scope is the context in which an expression is bound.
type scope struct {
	*Binder
	parent    *scope
	level     *scopeLevel
	relations []*relation
	ctes      []*withQuery
	// clause names the enclosing construct in errors.
	clause   string
	features feature
	// isStored is set in a CHECK, default or index expression, which allows no subquery.
	isStored bool
	// isDomainCheck is set if the only column is the VALUE of a domain.
	isDomainCheck bool
}

func (b *Binder) newRootScope() *scope {
	return &scope{Binder: b, level: &scopeLevel{QueryLevel: &tree.QueryLevel{}}}
}

// newLevel returns the empty scope of a query inside s.
func (s *scope) newLevel() *scope {
	level := &scopeLevel{QueryLevel: &tree.QueryLevel{}, parent: s.level, targetSyntax: map[*tree.Expression]*ast.Node{}}
	return &scope{Binder: s.Binder, parent: s, level: level}
}

func (s *scope) inClause(clause string, features feature) *scope {
	inner := *s
	inner.clause, inner.features = clause, features
	return &inner
}

func (s *scope) withRelations(relations ...*relation) *scope {
	inner := *s
	inner.relations = relations
	return &inner
}

// recordInputs records that s reads slots that are available at the level owner.
func (s *scope) recordInputs(owner *scopeLevel, inputs tree.SlotSet) {
	for level := s.level; level != nil && level != owner; level = level.parent {
		level.OuterInputs = level.OuterInputs.Union(inputs)
		level.references.outer++
	}
}

// recordColumn is recordInputs for the value of a column reference, which it returns.
func (s *scope) recordColumn(owner *scopeLevel, value *tree.Expression) *tree.Expression {
	s.recordInputs(owner, value.Inputs)
	for level := s.level; level != nil && level != owner; level = level.parent {
		level.OuterColumns = append(level.OuterColumns, value)
	}
	return value
}

func (s *scope) useColumn(owner *scope, source *relation, found tree.Column) *tree.Expression {
	s.recordColumn(owner.level, found.Value)
	if !source.isWholeRow {
		s.recordColumnUses(found.Value)
	}
	if owner.level.references.own++; source.recordRead != nil {
		source.recordRead()
	}
	reference := *found.Value
	if reference.ColumnName == "" || source.name != "" {
		reference.ColumnName = strings.TrimPrefix(source.name+"."+found.Name, ".")
	}
	return &reference
}

// findRelation returns the relation that qualifier names, and the scope that holds it.
func (s *scope) findRelation(qualifier []string) (*relation, *scope) {
	last := len(qualifier) - 1
	for owner := s; owner != nil; owner = owner.parent {
		for _, candidate := range owner.relations {
			if candidate.name == qualifier[last] && (last == 0 || candidate.schema == qualifier[last-1]) {
				return candidate, owner
			}
		}
	}
	return nil, nil
}

// findColumn resolves a column reference, or returns nil.
func (s *scope) findColumn(names []string, location int32) *tree.Expression {
	last := len(names) - 1
	if last > 0 {
		source, owner := s.findRelation(names[:last])
		if source == nil {
			return nil
		}
		return s.findColumnIn(owner, []*relation{source}, names[last], location)
	}
	hasInnerTable := false
	for owner := s; owner != nil; owner = owner.parent {
		relations := owner.listUnqualified()
		if hasInnerTable && slices.ContainsFunc(relations, func(r *relation) bool { return r.hasSystemColumn(names[0]) }) {
			panic(s.newUndefinedColumn(names, location)) // In PostgreSQL it is the inner table's.
		}
		hasInnerTable = hasInnerTable || slices.ContainsFunc(relations, func(r *relation) bool { return r.schema != "" })
		if found := s.findColumnIn(owner, relations, names[0], location); found != nil {
			if owner.level != s.level {
				s.holdUsedRowTypes() // a new column of an inner table would capture the name
			}
			return found
		}
	}
	if source, owner := s.findRelation(names); source != nil {
		return s.newWholeRow(owner, source)
	}
	return nil
}

func (r *relation) hasSystemColumn(name string) bool {
	return slices.ContainsFunc(r.systemColumns, func(column tree.Column) bool { return column.Name == name })
}

func (s *scope) listUnqualified() []*relation {
	return collect.Filter(s.relations, func(r *relation) bool { return !r.isQualifiedOnly })
}

func (s *scope) findColumnIn(owner *scope, relations []*relation, name string, location int32) (found *tree.Expression) {
	for _, source := range relations {
		s.AddWork(len(source.columns))
		for _, columns := range [][]tree.Column{source.columns, source.systemColumns} {
			for _, candidate := range columns {
				if candidate.Name != name {
					continue
				}
				if found != nil {
					panic(s.newFailureAt(location, sqlerr.New(sqlerr.AmbiguousColumn, `column reference "%s" is ambiguous`, name)))
				}
				found = s.useColumn(owner, source, candidate)
			}
		}
	}
	return found
}

func (s *scope) expandRelation(owner *scope, source *relation) []tree.Column {
	s.NodeCount += len(source.columns)
	tree.CheckNodeCount(s.NodeCount)
	s.holdRowType(source.rowType)
	if source.isJoin {
		s.holdUsedRowTypes()
	}
	return collect.Map(source.columns, func(c tree.Column) tree.Column {
		return tree.Column{Name: c.Name, Value: s.useColumn(owner, source, c)}
	})
}

func (s *scope) newWholeRow(owner *scope, source *relation) *tree.Expression {
	return s.recordColumn(owner.level, owner.newOwnWholeRow(source))
}

func (s *scope) newOwnWholeRow(source *relation) *tree.Expression {
	whole := *source
	whole.isWholeRow = source.rowType != nil || source.isJoin
	if source.rowColumns != nil {
		whole.columns = source.rowColumns
	}
	if s.Bindings != nil && source.projection != nil {
		s.Bindings.WholeRowProjections = append(s.Bindings.WholeRowProjections, source.projection)
	}
	columns := s.expandRelation(s, &whole)
	if source.isScalar {
		return columns[0].Value
	}
	rowType := source.rowType
	if rowType == nil {
		rowType = types.NewRecordType(tree.GetFields(columns))
	}
	row := s.newRow(rowType, tree.GetValues(columns))
	row.Kind = tree.CompositeKind // A whole row compares as a composite value, not field by field.
	if source.presence != nil {
		source.node.IsPresenceUsed = true
		row = tree.NewOperation(tree.WholeRowKind, rowType, row, source.presence)
	}
	if s.checksColumnIdentity() && source.join == nil && source.node != nil {
		row.Origin = &tree.Column{Name: source.name}
		collect.SetEntry(&s.level.wholeRows, row.Origin, source)
	}
	return row
}

// checksColumnIdentity reports whether GROUP BY must name a column itself, not only its inputs. Stored text and
// quoted bodies may rely on the weaker rule.
func (b *Binder) checksColumnIdentity() bool {
	return b.Stored == nil && (b.Variables == nil || b.Bindings != nil)
}

// identifyMergedColumns gives each column of source, a merged query, an Origin.
func (s *scope) identifyMergedColumns(source *relation) {
	source.columns = collect.Map(source.columns, func(column tree.Column) tree.Column {
		value := *column.Value
		value.Origin = &column
		collect.SetEntry(&s.level.mergedColumns, value.Origin, true)
		return tree.Column{Name: column.Name, Value: &value}
	})
}

// newSlotColumns allocates consecutive slots for fields.
func (b *Binder) newSlotColumns(fields []types.Field) ([]tree.Column, tree.SlotSet) {
	slots := tree.NewSlotRange(b.AllocateSlots(len(fields)), len(fields))
	columns := make([]tree.Column, len(fields))
	for index, field := range fields {
		columns[index] = tree.Column{Name: field.Name, Value: tree.NewSlot(slots[index], field.Type)}
	}
	return columns, slots
}
