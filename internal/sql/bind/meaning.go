package bind

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// This file reduces a bound definition to a digest that is equal in two catalog versions if the definition has the same meaning in
// both. It uses OIDs, column IDs and enum values in place of names and positions, and what a slot holds in place of its number.
// Whole rows, views and argument defaults are opaque, because they follow their own definitions.
// See journal/decisions/comparing-definitions.md.

// digest is the hash of a part of a tree. It is never stored.
type digest [sha256.Size]byte

func newDigest(parts ...any) digest { return sha256.Sum256(fmt.Appendf(nil, "%#v", parts)) }

// meaning is that of a value. If relation is set, the value is that column of the row that origin stands for.
type meaning struct {
	origin   digest
	relation types.OID
	column   row.ColumnID
}

// describer computes the digests of one statement.
type describer struct {
	*Binder
	// slots holds the function that describes the value of each slot.
	slots    map[int]func() meaning
	meanings map[*tree.Expression]meaning
	// ordinals numbers the relations and query levels in the order of their first use.
	ordinals map[any]int
	// resultRelation is the relation whose rows the definition returns, or 0. Its stars follow the columns of that relation.
	resultRelation types.OID
}

// DescribeExpression returns the digest of e, an expression of definition. It requires ComparedCatalog.
func (b *Binder) DescribeExpression(definition catalog.Definition, e *tree.Expression) string {
	d := b.newDescriber()
	if definition.Kind == catalog.ScalarDefinition && definition.Table != nil {
		d.declareParameters(definition.Table, e)
	}
	return fmt.Sprintf("%x", d.describe(e))
}

// DescribeQuery returns the digest of q without the order of its columns. It requires ComparedCatalog.
func (b *Binder) DescribeQuery(q *tree.Query) string {
	return fmt.Sprintf("%x", b.newDescriber().describeQuery(q))
}

// DescribeColumns is DescribeQuery with the columns of q.
func (b *Binder) DescribeColumns(q *tree.Query) string {
	d := b.newDescriber()
	return fmt.Sprintf("%x", newDigest(d.describeQuery(q), d.describeAll(tree.GetValues(q.Columns))))
}

func (b *Binder) newDescriber() *describer {
	d := &describer{Binder: b, slots: map[int]func() meaning{}, meanings: map[*tree.Expression]meaning{}, ordinals: map[any]int{}}
	if body, isBody := b.Variables.(*argumentScope); isBody {
		d.resultRelation, _ = d.findRelation(body.definition.Result.Type)
	}
	for _, source := range b.tableSources {
		for position, column := range source.Table.Columns {
			d.slots[source.Slots[position]] = func() meaning { return meaning{d.identify(source), source.Table.OID, column.ID} }
		}
	}
	for _, q := range b.Queries {
		d.declareQuery(q)
	}
	return d
}

// declareParameters makes the parameters in e stand for the columns of owner.
func (d *describer) declareParameters(owner *catalog.Table, e *tree.Expression) {
	if e.Kind == tree.ParameterKind {
		d.meanings[e] = meaning{relation: owner.OID, column: owner.Columns[e.Index].ID}
	}
	for _, argument := range e.Arguments {
		d.declareParameters(owner, argument)
	}
}

func (d *describer) identify(source any) digest {
	if d.ordinals[source] == 0 {
		d.ordinals[source] = len(d.ordinals) + 1
	}
	return newDigest(d.ordinals[source])
}

// findRelation returns the table, view or composite type whose row type is t, or 0.
func (d *describer) findRelation(t *types.Type) (types.OID, []*catalog.Column) {
	if t == nil || t.Category != types.CategoryComposite {
		return 0, nil
	}
	switch owner := d.Namespace.Catalog.GetTypeOwner(t).(type) {
	case *catalog.Table:
		return owner.OID, owner.GetVisibleColumns()
	case *catalog.View:
		return owner.OID, owner.Columns
	case *catalog.Composite:
		return owner.OID, owner.Columns
	}
	return 0, nil
}

// selectField returns the meaning of the field at index in a row of rowType, which may be nil.
func (d *describer) selectField(origin digest, rowType *types.Type, index int) meaning {
	if relation, columns := d.findRelation(rowType); relation != 0 {
		return meaning{origin, relation, columns[index].ID}
	}
	return meaning{origin: newDigest(origin, index)}
}

func (d *describer) describe(e *tree.Expression) digest {
	if e == nil {
		return digest{}
	}
	return newDigest(d.findMeaning(e), d.describeType(e.ValueType))
}

func (d *describer) describeAll(expressions []*tree.Expression) []digest {
	return collect.Map(expressions, d.describe)
}

// describeKeys is describeAll for the keys of DISTINCT, which may be a star of resultRelation.
func (d *describer) describeKeys(keys []*tree.Expression) any {
	if origin, isWhole := d.findWholeRow(d.resultRelation, keys); isWhole {
		return origin
	}
	return d.describeAll(keys)
}

// findWholeRow reports whether fields are all the columns of one row of relation, in order.
func (d *describer) findWholeRow(relation types.OID, fields []*tree.Expression) (origin digest, isWhole bool) {
	_, columns := d.findRelation(catalog.GetDefinedType(d.Namespace.Catalog.GetObject(relation)))
	if len(fields) == 0 {
		return origin, false
	}
	origin = d.findMeaning(fields[0]).origin
	return origin, slices.EqualFunc(fields, columns, func(field *tree.Expression, column *catalog.Column) bool {
		return d.findMeaning(field) == meaning{origin, relation, column.ID}
	})
}

func (d *describer) describeType(t *types.Type) any {
	switch {
	case t == nil:
		return nil
	case t.Category == types.CategoryComposite:
		return t.OID
	case t.Element != nil:
		return []any{t.GetDeclaredOID(), d.describeType(t.Element)}
	}
	return []any{t.GetDeclaredOID(), t.Modifier, t.Collation}
}

func (d *describer) findMeaning(e *tree.Expression) meaning {
	result, isKnown := d.meanings[e]
	if !isKnown {
		d.Enter()
		defer d.Leave()
		result = d.deriveMeaning(e)
		d.meanings[e] = result
	}
	return result
}

// removeWrappers returns e without the nodes around it that return their argument. Their presence follows from volatility, from the
// constraints of domains, or from the way in which a schema change has spelled a whole row.
func removeWrappers(e *tree.Expression) *tree.Expression {
	switch e.Kind {
	case tree.CachedKind, tree.DomainCheckKind, tree.FieldDomainCheckKind, tree.NullDomainCheckKind, tree.WholeRowKind, tree.OncePerRowKind:
		return removeWrappers(e.Arguments[0])
	case tree.CoalesceKind:
		if len(e.Arguments) == 1 {
			return removeWrappers(e.Arguments[0])
		}
	}
	return e
}

func isRowConstructor(e *tree.Expression) bool {
	return e.Kind == tree.RowKind || e.Kind == tree.CompositeKind
}

func (d *describer) deriveMeaning(e *tree.Expression) meaning {
	if inner := removeWrappers(e); inner != e {
		return d.findMeaning(inner)
	}
	var detail any
	switch e.Kind {
	case tree.SlotKind:
		return d.findSlot(e.Index)
	case tree.OperandKind:
		return d.findSlot(e.ID)
	case tree.LetKind:
		d.declareAssignments([]tree.Assignment{{Slot: e.ID, Value: e.Arguments[0]}})
		return d.findMeaning(e.Arguments[1])
	case tree.FieldKind:
		record := removeWrappers(e.Arguments[0])
		if isRowConstructor(record) {
			return d.findMeaning(record.Arguments[e.Index])
		} else if relation, _ := d.findRelation(record.ValueType); relation == 0 {
			return d.selectField(d.describe(record), nil, e.Index)
		}
		return d.selectField(d.getRowOrigin(record), record.ValueType, e.Index)
	case tree.RowKind, tree.CompositeKind:
		relation, columns := d.findRelation(e.ValueType)
		if origin, isWhole := d.findWholeRow(relation, e.Arguments); isWhole {
			return meaning{origin: origin}
		} else if relation == 0 {
			return meaning{origin: d.describeAnonymousRow(e)}
		}
		detail = listColumnIDs(columns)
	case tree.ConstantKind:
		detail = d.describeValue(e.ValueType, e.Value)
	case tree.BooleanTestKind:
		detail = d.describeValue(types.Bool, e.Value)
	case tree.ParameterKind:
		detail = e.Index
	case tree.CastKind:
		// Each execution converts such a literal or row by position.
		relation, columns := d.findRelation(cmp.Or(e.ValueType.Element, e.ValueType))
		source := removeWrappers(e.Arguments[0])
		if isRowConstructor(source) {
			if origin, isWhole := d.findWholeRow(relation, source.Arguments); isWhole {
				return meaning{origin: origin}
			}
		}
		if source.IsUnknown() || cmp.Or(source.ValueType.Element, source.ValueType).Kind == types.KindRecord {
			detail = listColumnIDs(columns)
		}
	case tree.SubqueryKind:
		detail = []any{e.Subquery.Form, d.describeQuery(e.Subquery.Query), d.describeAll(e.Subquery.Results)}
	default:
		if detail = describeFunction(e.Function); e.Comparator != nil {
			detail = collect.Map(e.Comparator.Operators, describeFunction)
		}
	}
	return meaning{origin: newDigest(e.Kind, e.Accepted, detail, d.describeType(e.ValueType), d.describeAll(e.Arguments))}
}

// describeAnonymousRow omits the dropped columns, which the whole row of a join loses in PostgreSQL too. Any other row that has a
// column prevents its drop.
func (d *describer) describeAnonymousRow(e *tree.Expression) digest {
	parts := []any{e.Kind}
	for index, field := range e.Arguments {
		source := d.findMeaning(field)
		if owner := d.ComparedCatalog.GetTable(source.relation); e.Kind == tree.RowKind || owner == nil || owner.GetColumn(source.column) != nil {
			parts = append(parts, d.describe(field))
			if e.ValueType.Fields != nil {
				parts = append(parts, e.ValueType.Fields[index].Name)
			}
		}
	}
	return newDigest(parts...)
}

// getRowOrigin returns the origin of the fields of record. It equals that of a row that is built again from all of them.
func (d *describer) getRowOrigin(record *tree.Expression) digest {
	if whole := d.findMeaning(record); whole.relation == 0 {
		return whole.origin
	}
	return d.describe(record)
}

func listColumnIDs(columns []*catalog.Column) []row.ColumnID {
	return collect.Map(columns, func(column *catalog.Column) row.ColumnID { return column.ID })
}

// findSlot returns the zero meaning for a slot that only the binder reads, such as the presence of a row.
func (d *describer) findSlot(slot int) meaning {
	if find := d.slots[slot]; find != nil {
		return find()
	}
	return meaning{}
}

func describeFunction(function *builtin.Function) any {
	if function == nil {
		return nil
	} else if stored, isStored := function.Definition.(tree.StoredRoutine); isStored {
		return stored.OID
	}
	return function.Name
}

func (d *describer) describeValue(t *types.Type, value types.Value) any {
	switch {
	case value.IsNull():
		return nil
	case value.Kind() == types.KindInt:
		return value.Int()
	case t.Element != nil:
		return collect.Map(value.Elements(), func(element types.Value) any { return d.describeValue(t.Element, element) })
	case t.Fields != nil:
		_, columns := d.findRelation(t)
		parts := []any{listColumnIDs(columns)}
		for index, field := range value.Elements() {
			parts = append(parts, d.describeType(t.Fields[index].Type), d.describeValue(t.Fields[index].Type, field))
		}
		return parts
	}
	return t.FormatText(value, nil)
}
