package query

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// boundIndex is an IndexDefinition with the limits on its use.
type boundIndex struct {
	tree.IndexDefinition
	// hasAmbiguousZone is set if its expressions can have other values in a query. See GetAbbreviationZone.
	hasAmbiguousZone bool
	// mayCatchDomainViolation is set if its entries can be stale.
	mayCatchDomainViolation bool
	// See stale_entries.go.
	mayHaveStaleEntries, mayCatchError bool
}

// listIndexes returns the indexes that queries may read, starting with the primary one.
func (c *compiler) listIndexes(source *tree.TableSource) []*boundIndex {
	indexes := c.indexes[source.Slots[0]]
	if indexes != nil {
		return indexes
	}
	for _, index := range source.Table.ListIndexes() {
		if !index.WriteOnly {
			indexes = append(indexes, c.newBoundIndex(source, index))
		}
	}
	collect.SetEntry(&c.indexes, source.Slots[0], indexes)
	return indexes
}

// listPatternBounds returns the bounds that the literal prefix of each LIKE pattern implies. They
// replace no conjunct.
func listPatternBounds(conjuncts []*tree.Expression, slots tree.SlotSet) (bounds []tree.Restriction) {
	for _, e := range conjuncts {
		if e.Kind != tree.CallKind || e.Name != "~~" || e.IsVolatile() || e.Arguments[0].ValueType.Kind != types.KindText || e.Arguments[1].Inputs.Overlaps(slots) {
			continue
		}
		operand, pattern := e.Arguments[0], e.Arguments[1]
		if operand.ValueType.Category != types.CategoryString || pattern.Kind == tree.ConstantKind && getLiteralPrefix(pattern.Value) == "" {
			continue
		}
		newBound := func(accepted builtin.Ordering, suffix string) tree.Restriction {
			return tree.Restriction{Conjunct: nil, Operand: operand, Value: tree.NewCall(tree.CallKind, patternBoundFunction, types.Text, pattern, tree.NewConstant(types.NewText(suffix), types.Text)), Accepted: accepted}
		}
		// No UTF-8 text contains the byte 0xff.
		bounds = append(bounds, newBound(builtin.Greater|builtin.Equal, ""), newBound(builtin.Less, "\xff"))
	}
	return bounds
}

func getLiteralPrefix(pattern types.Value) string {
	if end := strings.IndexAny(pattern.Text(), `%_\`); end >= 0 {
		return pattern.Text()[:end]
	}
	return pattern.Text()
}

func findEquality(restrictions []tree.Restriction, operand *tree.Expression) *tree.Restriction {
	for index, r := range restrictions {
		if r.Accepted == builtin.Equal && r.Operand.IsEqual(operand) {
			return &restrictions[index]
		}
	}
	return nil
}

// keyList is a conjunct that limits some operands to a list of tuples.
type keyList struct {
	*membership
	conjunct *tree.Expression
	// isExact is set if the conjunct says nothing else.
	isExact        bool
	isKnownAtStart bool
	// estimate is set if a query yields the list.
	estimate func() estimate
	// prepare, if not nil, must be called before a path with the list is built.
	prepare func()
	// input is the operator that yields the list, for EXPLAIN, or nil.
	input *plan
}

func (c *compiler) listKeyLists(source *tree.TableSource, conjuncts []*tree.Expression) (lists []*keyList) {
	for _, conjunct := range conjuncts {
		var list *keyList
		switch tuples := newMembership(conjunct); {
		case conjunct.IsVolatile():
		case conjunct.GetSemiJoin() != nil:
			list = c.newSemiJoinList(source, conjunct)
		case tuples != nil && !tuples.inputs.Overlaps(source.Slots):
			list = &keyList{membership: tuples, conjunct: conjunct, isExact: true}
		case conjunct.Kind == tree.OrKind:
			list = c.deriveKeyList(conjunct, source.Slots)
			if (list == nil || !list.isExact) && c.isEnabled(tuning.IndexUnions) {
				lists = append(lists, c.newIndexUnion(source, conjunct, conjuncts))
			}
		}
		if list != nil {
			list.isKnownAtStart = !conjunct.IsCostly && len(conjunct.Inputs.Subtract(source.Slots)) == 0
		}
		lists = append(lists, list)
	}
	return collect.Filter(lists, func(list *keyList) bool { return list != nil })
}

// deriveKeyList returns the equalities that all arms of an OR have, or nil.
func (c *compiler) deriveKeyList(disjunction *tree.Expression, slots tree.SlotSet) *keyList {
	arms := collect.Map(tree.SplitJunction(tree.OrKind, disjunction), tree.SplitConjuncts)
	restrictions := collect.Map(arms, func(arm []*tree.Expression) []tree.Restriction { return tree.ListRestrictions(arm, slots) })
	var operands, values []*tree.Expression
	for _, candidate := range restrictions[0] {
		c.AddWork(disjunction.NodeCount)
		if !slices.ContainsFunc(operands, candidate.Operand.IsEqual) &&
			!slices.ContainsFunc(restrictions, func(arm []tree.Restriction) bool { return findEquality(arm, candidate.Operand) == nil }) {
			operands = append(operands, candidate.Operand)
		}
	}
	if operands == nil {
		return nil
	}
	for _, arm := range restrictions {
		for _, operand := range operands {
			values = append(values, findEquality(arm, operand).Value)
		}
	}
	expressions, scratch := values, tree.NewSlotRange(c.AllocateSlots(len(values)), len(values))
	return &keyList{
		membership: &membership{operands: operands, list: func(f *frame) ([]types.Value, error) {
			return f.getRange(scratch), f.evaluateAll(expressions, f.getRange(scratch))
		}},
		conjunct: disjunction, isExact: !slices.ContainsFunc(arms, func(arm []*tree.Expression) bool { return len(arm) != len(operands) }),
	}
}

// prefixElement fixes one leading element of a key: to value, to the field listField of each tuple of
// the path's list, or to NULL if isNull.
type prefixElement struct {
	value     *tree.Expression
	listField int
	isNull    bool
}

// keyBound limits the elements after the prefix. Several values stem from a row comparison.
type keyBound struct {
	values      []*tree.Expression
	isInclusive bool
	// source identifies the bound among those of the statement.
	source *tree.Expression
}

// accessPath is a way to read the rows of a table that satisfy some conjuncts.
type accessPath struct {
	index  *boundIndex
	site   kv.ReadSite
	prefix []prefixElement
	list   *keyList
	// lower and upper are in the order of values, whatever the direction of the index. They may be nil.
	lower, upper *keyBound
	// isPoint is set if the prefix is a whole key.
	isPoint              bool
	isOrdered, isReverse bool
	// residual holds the conjuncts that the keys do not enforce.
	residual []*tree.Expression
	// firstLookup saves each execution the search for a prefix that never changes, such as a status.
	firstLookup atomic.Pointer[prefixLookup]
}

// newAccessPath returns the path that reads all of index, whose predicate conjuncts imply.
func newAccessPath(index *boundIndex, conjuncts []*tree.Expression) *accessPath {
	return &accessPath{index: index, residual: collect.Filter(conjuncts, func(e *tree.Expression) bool { return !slices.ContainsFunc(index.Predicate, e.IsEqual) })}
}

func (p *accessPath) isSingleKey() bool { return p.isPoint && p.list == nil }

func (p *accessPath) isKeyRestricted() bool {
	return len(p.prefix) > 0 || p.lower != nil || p.upper != nil
}

// choosePath returns the cheapest path for request.
func (c *compiler) choosePath(source *tree.TableSource, request planRequest) *accessPath {
	paths := c.listPaths(source, request)
	if len(paths) == 1 {
		return paths[0]
	}
	best, _ := c.rankPaths(source, paths, request)
	return best
}

// pathWork is the least number of planning steps that one path counts as.
const pathWork = 8

// listPaths returns the paths that can be the cheapest. Most statements have one, and so need no statistics.
func (c *compiler) listPaths(source *tree.TableSource, request planRequest) (paths []*accessPath) {
	restrictions, lists := tree.ListRestrictions(request.conjuncts, source.Slots), c.listKeyLists(source, request.conjuncts)
	restrictions = append(restrictions, listPatternBounds(request.conjuncts, source.Slots)...)
	for _, index := range c.listIndexes(source) {
		if index.hasAmbiguousZone || c.mayRedefineZoneOf(index.Index) || index.mayCatchDomainViolation ||
			!tree.Implies(&c.Budget, request.conjuncts, index.Predicate) {
			continue
		}
		for _, list := range append([]*keyList{nil}, lists...) {
			c.AddWork(pathWork + len(request.conjuncts) + len(request.order)*len(restrictions))
			path := newAccessPath(index, request.conjuncts)
			path.site = c.getReadSite(source, index.Index)
			path.matchPrefix(restrictions, list)
			if path.list != list {
				continue
			}
			path.matchBounds(source, restrictions)
			path.matchOrder(source, request.order, restrictions)
			if path.isSingleKey() {
				return []*accessPath{path}
			}
			paths = append(paths, path)
		}
	}
	c.AddWork(len(paths) * len(paths))
	kept := paths[:0:0]
	for _, path := range paths {
		if !slices.ContainsFunc(kept, func(other *accessPath) bool { return other.dominates(path, request) }) {
			kept = append(slices.DeleteFunc(kept, func(other *accessPath) bool { return path.dominates(other, request) }), path)
		}
	}
	return kept
}

// dominates reports whether p is preferred to other whatever the data: its keys enforce more of the conjuncts, so it reads
// and conflicts with fewer rows, and other cannot stop earlier.
func (p *accessPath) dominates(other *accessPath, request planRequest) bool {
	switch {
	case p.list != nil && p.list.estimate != nil, other.isOrdered && !p.isOrdered && request.demand != nil:
		return false
	case !other.isKeyRestricted() && other.index.Predicate == nil:
		return p.isKeyRestricted() || p.index.Predicate != nil || p.index.IsPrimary() && (p.isOrdered || !other.isOrdered)
	}
	return other.list == nil && other.lower == nil && other.upper == nil && other.index.Predicate == nil &&
		len(p.residual) < len(other.residual) && collect.All(p.residual, func(e *tree.Expression) bool { return slices.Contains(other.residual, e) })
}

func (p *accessPath) enforce(conjunct *tree.Expression) {
	p.residual = slices.DeleteFunc(p.residual, func(e *tree.Expression) bool { return e == conjunct })
}

func (p *accessPath) matchPrefix(restrictions []tree.Restriction, list *keyList) {
	var usedFields tree.SlotSet
	hasNull := false
	for _, element := range p.index.Elements {
		equality, listField := findEquality(restrictions, element.Value), -1
		if list != nil {
			listField = slices.IndexFunc(list.operands, element.Value.IsEqual)
		}
		nullTest := slices.IndexFunc(p.residual, func(e *tree.Expression) bool {
			return e.Kind == tree.IsNullKind && e.Arguments[0].IsEqual(element.Value)
		})
		if equality == nil && listField < 0 && nullTest < 0 {
			break
		}
		switch {
		case equality != nil:
			p.prefix = append(p.prefix, prefixElement{value: equality.Value})
			p.enforce(equality.Conjunct)
		case listField >= 0:
			p.prefix, p.list, usedFields = append(p.prefix, prefixElement{listField: listField}), list, usedFields.Union(tree.SlotSet{listField})
		default:
			p.prefix, hasNull = append(p.prefix, prefixElement{isNull: true}), true
			p.enforce(p.residual[nullTest])
		}
	}
	if p.list != nil && list.isExact && len(usedFields) == len(list.operands) {
		p.enforce(list.conjunct)
	}
	// The elements of a colocated entry do not give its shard.
	p.isPoint = len(p.prefix) == len(p.index.Elements) && !hasNull && p.index.Colocation != catalog.AllEntries
}

func (p *accessPath) matchBounds(source *tree.TableSource, restrictions []tree.Restriction) {
	elements := p.index.Elements[len(p.prefix):]
	if len(elements) == 0 {
		return
	}
	setBound := func(accepted builtin.Ordering, bound *keyBound) (isUsed bool) {
		switch direction := accepted &^ builtin.Equal; {
		case direction == builtin.Greater && p.lower == nil:
			p.lower = bound
		case direction == builtin.Less && p.upper == nil:
			p.upper = bound
		default:
			return false
		}
		return true
	}
	for _, e := range p.residual {
		if e.Kind != tree.RowComparisonKind || e.IsVolatile() {
			continue
		}
		width, bound := len(e.Arguments)/2, &keyBound{isInclusive: true, source: e}
		for index, element := range elements[:min(width, len(elements))] {
			value := e.Arguments[width+index]
			if !e.Arguments[index].IsEqual(element.Value) || element.IsDescending != elements[0].IsDescending || value.Inputs.Overlaps(source.Slots) {
				break
			}
			bound.values = append(bound.values, value)
		}
		if bound.values != nil {
			setBound(e.Accepted, bound)
		}
	}
	for _, r := range restrictions {
		if r.Operand.IsEqual(elements[0].Value) && setBound(r.Accepted, &keyBound{[]*tree.Expression{r.Value}, r.Accepted&builtin.Equal != 0, cmp.Or(r.Conjunct, r.Operand)}) {
			p.enforce(r.Conjunct)
		}
	}
}

func (p *accessPath) matchOrder(source *tree.TableSource, order []tree.SortKey, restrictions []tree.Restriction) {
	position, hasDirection := 0, false
	for _, key := range order {
		if findEquality(restrictions, key.Value) != nil {
			continue
		}
		for position < len(p.prefix) && (p.prefix[position].value != nil || p.prefix[position].isNull) {
			position++
		}
		if position == len(p.index.Elements) {
			// The remaining keys do not matter if no two rows agree on all elements.
			p.isOrdered = p.isPoint || p.index.IsPrimary() || !p.index.Unique
			return
		}
		element, column := p.index.Elements[position], source.GetColumn(key.Value)
		isReverse := key.IsDescending != element.IsDescending
		if !key.Value.IsEqual(element.Value) || hasDirection && isReverse != p.isReverse || p.index.mayCatchError && column == nil ||
			key.NullsFirst != key.IsDescending && (column == nil || !column.NotNull) {
			p.isReverse = false
			return
		}
		position, hasDirection, p.isReverse = position+1, true, isReverse
	}
	p.isOrdered = true
}

// covers reports whether the entries of the index can replace the rows of source, for its columns among slots.
func (p *accessPath) covers(source *tree.TableSource, slots tree.SlotSet) bool {
	return !p.index.mayHaveStaleEntries && !slices.ContainsFunc(source.GetPositions(slots), func(position int) bool {
		return !table.Covers(p.index.Index, source.Table.Columns[position])
	})
}

// patternBoundFunction appends its second argument to the literal prefix of a LIKE pattern.
var patternBoundFunction = &builtin.Function{Name: "pattern bound", Result: types.Text, Call2: func(_ builtin.Session, pattern, suffix types.Value) (types.Value, error) {
	return types.NewText(getLiteralPrefix(pattern) + suffix.Text()), nil
}}

// membership is a list of tuples, one of which operands must equal.
type membership struct {
	operands []*tree.Expression
	// list returns the tuples, concatenated. inputs holds the slots that it reads.
	list   func(f *frame) ([]types.Value, error)
	inputs tree.SlotSet
}

// newMembership returns nil unless conjunct is IN or = ANY.
func newMembership(conjunct *tree.Expression) *membership {
	operands, list := conjunct.GetMembership()
	if list == nil {
		return nil
	}
	return &membership{operands: operands, inputs: list.Inputs, list: func(f *frame) ([]types.Value, error) {
		value, err := f.evaluate(list)
		return value.Elements(), err
	}}
}

func (c *compiler) newBoundIndex(source *tree.TableSource, index *catalog.Index) *boundIndex {
	bound := &boundIndex{IndexDefinition: c.BindIndex(source, index)}
	bound.hasAmbiguousZone = hasAmbiguousZone(c.Namespace.Catalog, index, c.runtime.session.GetAbbreviationConflict())
	bound.mayCatchDomainViolation = mayCatchDomainViolation(c.Namespace.Catalog, index)
	bound.mayHaveStaleEntries = c.Namespace.Catalog.MayHaveStaleEntries(index)
	bound.mayCatchError = bound.mayHaveStaleEntries && len(listCatchingRoutines(c.Namespace.Catalog, index)) > 0
	return bound
}
