package query

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// tableSource is one use of a table. Its slots hold a row in the layout of package table.
type tableSource struct {
	table   *catalog.Table
	columns []column
	slots   slotSet
	// isUnlocked selects kv.Unlocked reads, for SKIP LOCKED.
	isUnlocked bool
	indexes    []*boundIndex
	statistics *statistics.Table
	// reduction, if not nil, asks a scan to combine rows.
	reduction *reduction
	// projection, if not nil, is the subquery that stands for the table in stored text. See catalog.ProjectionAlias.
	projection *ast.RangeSubselect
	// isInSubquery is set once the query that names the table is bound. An enclosing one cannot group by its primary key.
	isInSubquery bool
}

// boundIndex is an index whose expressions read the slots of a tableSource.
type boundIndex struct {
	*catalog.Index
	// elements holds the elements that every key has, in order.
	elements  []sortKey
	predicate []*expression
	// hasAmbiguousZone is set if its expressions can have other values in a query. See GetAbbreviationZone.
	hasAmbiguousZone bool
	// mayCatchDomainViolation is set if its entries can be stale.
	mayCatchDomainViolation bool
	// See stale_entries.go.
	mayHaveStaleEntries, mayCatchError bool
}

func (c *compiler) newTableSource(definition *catalog.Table) *tableSource {
	source := &tableSource{table: definition}
	source.columns, source.slots = c.newSlotColumns(mapItems(definition.Columns, func(c *catalog.Column) types.Field {
		return types.Field{Name: c.Name, Type: c.Type}
	}))
	c.declareColumns(definition.RowType, source.slots)
	c.tableSources = append(c.tableSources, source)
	return source
}

// getResultFields is getFields with the origin of each column that is read from a table.
func (c *compiler) getResultFields(columns []column) []types.Field {
	fields := getFields(columns)
	for index, output := range columns {
		for _, source := range c.tableSources {
			if origin := source.getColumn(output.value); origin != nil && origin.Type.OID == fields[index].Type.OID {
				fields[index].OriginTable, fields[index].OriginColumn = source.table.OID, uint16(origin.ID)
				break
			}
		}
	}
	return fields
}

func (s *tableSource) getKeySlots() slotSet {
	return slotSet(nil).union(mapItems(s.table.Primary.Keys, func(key *catalog.IndexKey) int { return s.slots[key.Position] }))
}

// getColumn returns the column that e reads unchanged, or nil.
func (s *tableSource) getColumn(e *expression) *catalog.Column {
	if e.kind != slotKind || !s.slots.contains(e.index) {
		return nil
	}
	return s.table.Columns[e.index-s.slots[0]]
}

func (s *tableSource) getPositions(slots slotSet) []int {
	return mapItems(slots.intersect(s.slots), func(slot int) int { return slot - s.slots[0] })
}

// bindStored compiles an expression from the catalog over the row of source.
func (c *compiler) bindStored(source *tableSource, stored *catalog.Expression) (e *expression) {
	c.withStoredNames(stored, func() {
		s := c.newRootScope().withRelations(c.newTableRelation(source))
		s.isStored = true
		e = s.bind(must(parser.ParseExpression(stored.Text)))
	})
	return e
}

// listIndexes returns the indexes that queries may read, starting with the primary one.
func (c *compiler) listIndexes(source *tableSource) []*boundIndex {
	if source.indexes != nil {
		return source.indexes
	}
	for _, index := range source.table.ListIndexes() {
		if !index.WriteOnly {
			source.indexes = append(source.indexes, c.bindIndex(source, index))
		}
	}
	return source.indexes
}

func (c *compiler) bindIndex(source *tableSource, index *catalog.Index) *boundIndex {
	bound, keys := &boundIndex{Index: index}, index.Keys
	if !index.Unique && !index.IsPrimary() {
		keys = slices.Concat(keys, table.ListSuffixKeys(index))
	}
	for _, key := range keys {
		element := sortKey{isDescending: key.Descending, nullsFirst: key.Descending}
		if key.Position >= 0 {
			element.value = source.columns[key.Position].value
		} else {
			c.template.fixLiteralsLike(key.Expression.Text)
			element.value = c.resolveUnknown(c.bindStored(source, key.Expression))
		}
		bound.elements = append(bound.elements, element)
	}
	if index.Predicate != nil {
		c.template.fixLiteralsLike(index.Predicate.Text)
		bound.predicate = splitConjuncts(c.coerce(c.bindStored(source, index.Predicate), types.Bool, builtin.Assignment))
	}
	bound.hasAmbiguousZone = hasAmbiguousZone(c.namespace.catalog, index, c.runtime.session.GetAbbreviationConflict())
	bound.mayCatchDomainViolation = mayCatchDomainViolation(c.namespace.catalog, index)
	bound.mayHaveStaleEntries = c.namespace.catalog.MayHaveStaleEntries(index)
	bound.mayCatchError = bound.mayHaveStaleEntries && len(listCatchingRoutines(c.namespace.catalog, index)) > 0
	return bound
}

// restriction is a conjunct of the form operand <comparison> value, where only operand reads the table.
type restriction struct {
	conjunct, operand, value *expression
	accepted                 builtin.Ordering
}

// findRestriction returns conjunct as a restriction of the given slots, if it is one.
func findRestriction(conjunct *expression, slots slotSet) (_ restriction, found bool) {
	if conjunct.kind != comparisonKind || conjunct.isVolatile() {
		return restriction{}, false
	}
	result := restriction{conjunct, conjunct.arguments[0], conjunct.arguments[1], conjunct.accepted}
	if result.value.inputs.overlaps(slots) {
		result = restriction{conjunct, result.value, result.operand, commuteOrdering(result.accepted)}
	}
	return result, result.operand.inputs.overlaps(slots) && !result.value.inputs.overlaps(slots)
}

func listRestrictions(conjuncts []*expression, slots slotSet) (restrictions []restriction) {
	for _, conjunct := range conjuncts {
		r, found := findRestriction(conjunct, slots)
		switch {
		case found:
			restrictions = append(restrictions, r)
		case conjunct.kind == slotKind && conjunct.inputs.overlaps(slots):
			restrictions = append(restrictions, restriction{conjunct, conjunct, trueConstant, builtin.Equal})
		case conjunct.kind == notKind && conjunct.arguments[0].kind == slotKind && conjunct.inputs.overlaps(slots):
			restrictions = append(restrictions, restriction{conjunct, conjunct.arguments[0], falseConstant, builtin.Equal})
		}
	}
	return restrictions
}

// listPatternBounds returns the bounds that the literal prefix of each LIKE pattern implies. They
// replace no conjunct.
func listPatternBounds(conjuncts []*expression, slots slotSet) (bounds []restriction) {
	for _, e := range conjuncts {
		if e.kind != callKind || e.name != "~~" || e.isVolatile() || e.arguments[0].valueType.Kind != types.KindText || e.arguments[1].inputs.overlaps(slots) {
			continue
		}
		operand, pattern := e.arguments[0], e.arguments[1]
		if operand.valueType.Category != types.CategoryString || pattern.kind == constantKind && getLiteralPrefix(pattern.value) == "" {
			continue
		}
		newBound := func(accepted builtin.Ordering, suffix string) restriction {
			return restriction{nil, operand, newUnary(callKind, "prefix", types.Text, pattern, func(value types.Value) types.Value {
				return types.NewText(getLiteralPrefix(value) + suffix)
			}), accepted}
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

func findEquality(restrictions []restriction, operand *expression) *restriction {
	for index, r := range restrictions {
		if r.accepted == builtin.Equal && r.operand.isEqual(operand) {
			return &restrictions[index]
		}
	}
	return nil
}

// keyList is a conjunct that limits some operands to a list of tuples.
type keyList struct {
	*membership
	conjunct *expression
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

func (c *compiler) listKeyLists(source *tableSource, conjuncts []*expression) (lists []*keyList) {
	for _, conjunct := range conjuncts {
		var list *keyList
		switch {
		case conjunct.isVolatile():
		case conjunct.semiJoin != nil:
			list = c.newSemiJoinList(source, conjunct)
		case conjunct.membership != nil && !conjunct.membership.inputs.overlaps(source.slots):
			list = &keyList{membership: conjunct.membership, conjunct: conjunct, isExact: true}
		case conjunct.kind == orKind:
			list = c.deriveKeyList(conjunct, source.slots)
			if (list == nil || !list.isExact) && c.isEnabled(tuning.IndexUnions) {
				lists = append(lists, c.newIndexUnion(source, conjunct, conjuncts))
			}
		}
		if list != nil {
			list.isKnownAtStart = !conjunct.isCostly && len(conjunct.inputs.subtract(source.slots)) == 0
		}
		lists = append(lists, list)
	}
	return filterItems(lists, func(list *keyList) bool { return list != nil })
}

// deriveKeyList returns the equalities that all arms of an OR have, or nil.
func (c *compiler) deriveKeyList(disjunction *expression, slots slotSet) *keyList {
	arms := mapItems(splitJunction(orKind, disjunction), splitConjuncts)
	restrictions := mapItems(arms, func(arm []*expression) []restriction { return listRestrictions(arm, slots) })
	var operands, values []*expression
	for _, candidate := range restrictions[0] {
		c.addWork(disjunction.nodeCount)
		if !slices.ContainsFunc(operands, candidate.operand.isEqual) &&
			!slices.ContainsFunc(restrictions, func(arm []restriction) bool { return findEquality(arm, candidate.operand) == nil }) {
			operands = append(operands, candidate.operand)
		}
	}
	if operands == nil {
		return nil
	}
	for _, arm := range restrictions {
		for _, operand := range operands {
			values = append(values, findEquality(arm, operand).value)
		}
	}
	evaluators, scratch := getEvaluators(values), newSlotRange(c.allocateSlots(len(values)), len(values))
	return &keyList{
		membership: &membership{operands: operands, list: func(f *frame) ([]types.Value, error) {
			return f.getRange(scratch), f.evaluateAll(evaluators, f.getRange(scratch))
		}},
		conjunct: disjunction, isExact: !slices.ContainsFunc(arms, func(arm []*expression) bool { return len(arm) != len(operands) }),
	}
}

// prefixElement fixes one leading element of a key: to value, to the field listField of each tuple of
// the path's list, or to NULL if isNull.
type prefixElement struct {
	value     *expression
	listField int
	isNull    bool
}

// keyBound limits the elements after the prefix. Several values stem from a row comparison.
type keyBound struct {
	values      []*expression
	isInclusive bool
	// source identifies the bound among those of the statement.
	source *expression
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
	residual []*expression
	// firstLookup saves each execution the search for a prefix that never changes, such as a status.
	firstLookup atomic.Pointer[prefixLookup]
}

// newAccessPath returns the path that reads all of index, whose predicate conjuncts imply.
func newAccessPath(index *boundIndex, conjuncts []*expression) *accessPath {
	return &accessPath{index: index, residual: filterItems(conjuncts, func(e *expression) bool { return !slices.ContainsFunc(index.predicate, e.isEqual) })}
}

func (p *accessPath) isSingleKey() bool { return p.isPoint && p.list == nil }

func (p *accessPath) isKeyRestricted() bool {
	return len(p.prefix) > 0 || p.lower != nil || p.upper != nil
}

// choosePath returns the cheapest path for request.
func (c *compiler) choosePath(source *tableSource, request planRequest) *accessPath {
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
func (c *compiler) listPaths(source *tableSource, request planRequest) (paths []*accessPath) {
	restrictions, lists := listRestrictions(request.conjuncts, source.slots), c.listKeyLists(source, request.conjuncts)
	restrictions = append(restrictions, listPatternBounds(request.conjuncts, source.slots)...)
	for _, index := range c.listIndexes(source) {
		if index.hasAmbiguousZone || c.mayRedefineZoneOf(index.Index) || index.mayCatchDomainViolation ||
			!c.implies(request.conjuncts, index.predicate) {
			continue
		}
		for _, list := range append([]*keyList{nil}, lists...) {
			c.addWork(pathWork + len(request.conjuncts) + len(request.order)*len(restrictions))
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
	c.addWork(len(paths) * len(paths))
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
	case !other.isKeyRestricted() && other.index.predicate == nil:
		return p.isKeyRestricted() || p.index.predicate != nil || p.index.IsPrimary() && (p.isOrdered || !other.isOrdered)
	}
	return other.list == nil && other.lower == nil && other.upper == nil && other.index.predicate == nil &&
		len(p.residual) < len(other.residual) && allItems(p.residual, func(e *expression) bool { return slices.Contains(other.residual, e) })
}

func (p *accessPath) enforce(conjunct *expression) {
	p.residual = slices.DeleteFunc(p.residual, func(e *expression) bool { return e == conjunct })
}

func (p *accessPath) matchPrefix(restrictions []restriction, list *keyList) {
	var usedFields slotSet
	hasNull := false
	for _, element := range p.index.elements {
		equality, listField := findEquality(restrictions, element.value), -1
		if list != nil {
			listField = slices.IndexFunc(list.operands, element.value.isEqual)
		}
		nullTest := slices.IndexFunc(p.residual, func(e *expression) bool { return e.kind == isNullKind && e.arguments[0].isEqual(element.value) })
		if equality == nil && listField < 0 && nullTest < 0 {
			break
		}
		switch {
		case equality != nil:
			p.prefix = append(p.prefix, prefixElement{value: equality.value})
			p.enforce(equality.conjunct)
		case listField >= 0:
			p.prefix, p.list, usedFields = append(p.prefix, prefixElement{listField: listField}), list, usedFields.union(slotSet{listField})
		default:
			p.prefix, hasNull = append(p.prefix, prefixElement{isNull: true}), true
			p.enforce(p.residual[nullTest])
		}
	}
	if p.list != nil && list.isExact && len(usedFields) == len(list.operands) {
		p.enforce(list.conjunct)
	}
	// The elements of a colocated entry do not give its shard.
	p.isPoint = len(p.prefix) == len(p.index.elements) && !hasNull && p.index.Colocation != catalog.AllEntries
}

func (p *accessPath) matchBounds(source *tableSource, restrictions []restriction) {
	elements := p.index.elements[len(p.prefix):]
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
		if e.kind != rowComparisonKind || e.isVolatile() {
			continue
		}
		width, bound := len(e.arguments)/2, &keyBound{isInclusive: true, source: e}
		for index, element := range elements[:min(width, len(elements))] {
			value := e.arguments[width+index]
			if !e.arguments[index].isEqual(element.value) || element.isDescending != elements[0].isDescending || value.inputs.overlaps(source.slots) {
				break
			}
			bound.values = append(bound.values, value)
		}
		if bound.values != nil {
			setBound(e.accepted, bound)
		}
	}
	for _, r := range restrictions {
		if r.operand.isEqual(elements[0].value) && setBound(r.accepted, &keyBound{[]*expression{r.value}, r.accepted&builtin.Equal != 0, cmp.Or(r.conjunct, r.operand)}) {
			p.enforce(r.conjunct)
		}
	}
}

func (p *accessPath) matchOrder(source *tableSource, order []sortKey, restrictions []restriction) {
	position, hasDirection := 0, false
	for _, key := range order {
		if findEquality(restrictions, key.value) != nil {
			continue
		}
		for position < len(p.prefix) && (p.prefix[position].value != nil || p.prefix[position].isNull) {
			position++
		}
		if position == len(p.index.elements) {
			// The remaining keys do not matter if no two rows agree on all elements.
			p.isOrdered = p.isPoint || p.index.IsPrimary() || !p.index.Unique
			return
		}
		element, column := p.index.elements[position], source.getColumn(key.value)
		isReverse := key.isDescending != element.isDescending
		if !key.value.isEqual(element.value) || hasDirection && isReverse != p.isReverse || p.index.mayCatchError && column == nil ||
			key.nullsFirst != key.isDescending && (column == nil || !column.NotNull) {
			p.isReverse = false
			return
		}
		position, hasDirection, p.isReverse = position+1, true, isReverse
	}
	p.isOrdered = true
}

// covers reports whether the entries of the index can replace the rows of source, for its columns among slots.
func (p *accessPath) covers(source *tableSource, slots slotSet) bool {
	return !p.index.mayHaveStaleEntries && !slices.ContainsFunc(source.getPositions(slots), func(position int) bool {
		return !table.Covers(p.index.Index, source.table.Columns[position])
	})
}
