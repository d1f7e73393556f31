package plan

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
func (p *planner) listIndexes(source *tree.TableSource) []*boundIndex {
	indexes := p.indexes[source.Slots[0]]
	if indexes != nil {
		return indexes
	}
	for _, index := range source.Table.ListIndexes() {
		if !index.WriteOnly {
			indexes = append(indexes, p.newBoundIndex(source, index))
		}
	}
	collect.SetEntry(&p.indexes, source.Slots[0], indexes)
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
	Operands []*tree.Expression
	// Tuples is an array that concatenates the tuples. It is nil if input yields them, or else a batch of outer rows.
	Tuples   *tree.Expression
	conjunct *tree.Expression
	// isExact is set if the conjunct says nothing else.
	isExact        bool
	isKnownAtStart bool
	// estimate is set if a query yields the list.
	estimate func() estimate
	// prepare, if not nil, must be called before a scan uses the list.
	prepare func()
	// Input, unless it is nil, has one row with the values of results for each tuple.
	Input   *Node
	Results []*tree.Expression
	// Search, unless it is nil, yields whole primary keys in place of Tuples.
	Search *TokenSearch
}

func (p *planner) listKeyLists(source *tree.TableSource, conjuncts []*tree.Expression) (lists []*keyList) {
	for _, conjunct := range conjuncts {
		var list *keyList
		switch operands, tuples := conjunct.GetMembership(); {
		case conjunct.IsVolatile():
		case conjunct.GetSemiJoin() != nil:
			list = p.newSemiJoinList(source, conjunct)
		case tuples != nil && !tuples.Inputs.Overlaps(source.Slots):
			list = &keyList{Operands: operands, Tuples: tuples, conjunct: conjunct, isExact: true}
		case conjunct.Kind == tree.OrKind:
			list = p.deriveKeyList(conjunct, source.Slots)
			if (list == nil || !list.isExact) && p.isEnabled(tuning.IndexUnions) {
				lists = append(lists, p.newIndexUnion(source, conjunct, conjuncts))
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
func (p *planner) deriveKeyList(disjunction *tree.Expression, slots tree.SlotSet) *keyList {
	arms := collect.Map(tree.SplitJunction(tree.OrKind, disjunction), tree.SplitConjuncts)
	restrictions := collect.Map(arms, func(arm []*tree.Expression) []tree.Restriction { return tree.ListRestrictions(arm, slots) })
	var operands, values []*tree.Expression
	for _, candidate := range restrictions[0] {
		p.AddWork(disjunction.NodeCount)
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
	return &keyList{
		Operands: operands, Tuples: tree.NewOperation(tree.ArrayKind, types.AnyArray, values...),
		conjunct: disjunction, isExact: !slices.ContainsFunc(arms, func(arm []*tree.Expression) bool { return len(arm) != len(operands) }),
	}
}

// prefixElement fixes one leading element of a key: to value, to the field ListField of each tuple of
// the path's list, or to NULL if IsNull.
type prefixElement struct {
	Value     *tree.Expression
	ListField int
	IsNull    bool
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
	Index  *boundIndex
	site   kv.ReadSite
	Prefix []prefixElement
	List   *keyList
	// lower and upper are in the order of values, whatever the direction of the index. They may be nil.
	lower, upper *keyBound
	// IsPoint is set if the prefix is a whole key.
	IsPoint              bool
	isOrdered, IsReverse bool
	// residual holds the conjuncts that the keys do not enforce.
	residual []*tree.Expression
	// firstLookup saves each execution the search for a prefix that never changes, such as a status.
	firstLookup atomic.Pointer[prefixLookup]
}

// newAccessPath returns the path that reads all of index, whose predicate conjuncts imply.
func newAccessPath(index *boundIndex, conjuncts []*tree.Expression) *accessPath {
	return &accessPath{Index: index, residual: collect.Filter(conjuncts, func(e *tree.Expression) bool { return !slices.ContainsFunc(index.Predicate, e.IsEqual) })}
}

func (p *accessPath) IsSingleKey() bool { return p.IsPoint && p.List == nil }

func (p *accessPath) isKeyRestricted() bool {
	return len(p.Prefix) > 0 || p.lower != nil || p.upper != nil
}

// choosePath returns the cheapest path for request.
func (p *planner) choosePath(source *tree.TableSource, request planRequest) *accessPath {
	paths := p.listPaths(source, request)
	if len(paths) == 1 {
		return p.preferOwnerFilter(source, paths[0], request)
	}
	best, _ := p.rankPaths(source, paths, request)
	return p.preferOwnerFilter(source, best, request)
}

// pathWork is the least number of planning steps that one path counts as.
const pathWork = 8

// listPaths returns the paths that can be the cheapest. Most statements have one, and so need no statistics.
func (p *planner) listPaths(source *tree.TableSource, request planRequest) (paths []*accessPath) {
	restrictions, lists := tree.ListRestrictions(request.conjuncts, source.Slots), p.listKeyLists(source, request.conjuncts)
	restrictions = append(restrictions, listPatternBounds(request.conjuncts, source.Slots)...)
	for _, index := range p.listIndexes(source) {
		if index.hasAmbiguousZone || p.mayRedefineZoneOf(index.Index) || index.mayCatchDomainViolation ||
			!tree.Implies(p.Budget, request.conjuncts, index.Predicate) {
			continue
		} else if index.Method == catalog.GIN {
			paths = append(paths, p.listInvertedPaths(source, index, request)...)
			continue
		}
		for _, list := range append([]*keyList{nil}, lists...) {
			p.AddWork(pathWork + len(request.conjuncts) + len(request.order)*len(restrictions))
			path := newAccessPath(index, request.conjuncts)
			path.site = p.getReadSite(source, index.Index)
			path.matchPrefix(restrictions, list)
			if path.List != list {
				continue
			}
			path.matchBounds(source, restrictions)
			path.matchOrder(source, request.order, restrictions)
			if path.IsSingleKey() {
				return []*accessPath{path}
			}
			paths = append(paths, path)
		}
	}
	p.AddWork(len(paths) * len(paths))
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
	case p.List != nil && p.List.estimate != nil, other.isOrdered && !p.isOrdered && request.demand != nil:
		return false
	case !other.isKeyRestricted() && other.Index.Predicate == nil:
		return p.isKeyRestricted() || p.Index.Predicate != nil || p.Index.IsPrimary() && (p.isOrdered || !other.isOrdered)
	}
	return other.List == nil && other.lower == nil && other.upper == nil && other.Index.Predicate == nil &&
		len(p.residual) < len(other.residual) && collect.All(p.residual, func(e *tree.Expression) bool { return slices.Contains(other.residual, e) })
}

func (p *accessPath) removeResidual(conjunct *tree.Expression) {
	p.residual = slices.DeleteFunc(p.residual, func(e *tree.Expression) bool { return e == conjunct })
}

func (p *accessPath) matchPrefix(restrictions []tree.Restriction, list *keyList) {
	var usedFields tree.SlotSet
	hasNull := false
	for _, element := range p.Index.Elements {
		equality, listField := findEquality(restrictions, element.Value), -1
		if list != nil {
			listField = slices.IndexFunc(list.Operands, element.Value.IsEqual)
		}
		nullTest := slices.IndexFunc(p.residual, func(e *tree.Expression) bool {
			return e.Kind == tree.IsNullKind && e.Arguments[0].IsEqual(element.Value)
		})
		if equality == nil && listField < 0 && nullTest < 0 {
			break
		}
		switch {
		case equality != nil:
			p.Prefix = append(p.Prefix, prefixElement{Value: equality.Value})
			p.removeResidual(equality.Conjunct)
		case listField >= 0:
			p.Prefix, p.List, usedFields = append(p.Prefix, prefixElement{ListField: listField}), list, usedFields.Union(tree.SlotSet{listField})
		default:
			p.Prefix, hasNull = append(p.Prefix, prefixElement{IsNull: true}), true
			p.removeResidual(p.residual[nullTest])
		}
	}
	if p.List != nil && list.isExact && len(usedFields) == len(list.Operands) {
		p.removeResidual(list.conjunct)
	}
	// The elements of a colocated entry do not give its shard.
	p.IsPoint = len(p.Prefix) == len(p.Index.Elements) && !hasNull && p.Index.Colocation != catalog.AllEntries
}

func (p *accessPath) matchBounds(source *tree.TableSource, restrictions []tree.Restriction) {
	elements := p.Index.Elements[len(p.Prefix):]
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
			p.removeResidual(r.Conjunct)
		}
	}
}

func (p *accessPath) matchOrder(source *tree.TableSource, order []tree.SortKey, restrictions []tree.Restriction) {
	position, hasDirection := 0, false
	for _, key := range order {
		if findEquality(restrictions, key.Value) != nil {
			continue
		}
		for position < len(p.Prefix) && (p.Prefix[position].Value != nil || p.Prefix[position].IsNull) {
			position++
		}
		if position == len(p.Index.Elements) {
			// The remaining keys do not matter if no two rows agree on all elements.
			p.isOrdered = p.IsPoint || p.Index.IsPrimary() || !p.Index.Unique
			return
		}
		element, column := p.Index.Elements[position], source.GetColumn(key.Value)
		isReverse := key.IsDescending != element.IsDescending
		if !key.Value.IsEqual(element.Value) || hasDirection && isReverse != p.IsReverse || p.Index.mayCatchError && column == nil ||
			key.NullsFirst != key.IsDescending && (column == nil || !column.NotNull) {
			p.IsReverse = false
			return
		}
		position, hasDirection, p.IsReverse = position+1, true, isReverse
	}
	p.isOrdered = true
}

// covers reports whether the entries of the index can replace the rows of source, for its columns among slots.
func (p *accessPath) covers(source *tree.TableSource, slots tree.SlotSet) bool {
	return !p.Index.mayHaveStaleEntries && !slices.ContainsFunc(source.GetPositions(slots), func(position int) bool {
		return !table.Covers(p.Index.Index, source.Table.Columns[position])
	})
}

// patternBoundFunction appends its second argument to the literal prefix of a LIKE pattern.
var patternBoundFunction = &builtin.Function{Name: "pattern bound", Result: types.Text, Call2: func(_ builtin.Session, pattern, suffix types.Value) (types.Value, error) {
	return types.NewText(getLiteralPrefix(pattern) + suffix.Text()), nil
}}

func (p *planner) newBoundIndex(source *tree.TableSource, index *catalog.Index) *boundIndex {
	bound := &boundIndex{IndexDefinition: p.Definitions.BindIndex(source, index)}
	bound.hasAmbiguousZone = hasAmbiguousZone(p.Catalog, index, p.AbbreviationConflict)
	bound.mayCatchDomainViolation = mayCatchDomainViolation(p.Catalog, index)
	bound.mayHaveStaleEntries = p.Catalog.MayHaveStaleEntries(index)
	bound.mayCatchError = bound.mayHaveStaleEntries && len(listCatchingRoutines(p.Catalog, index)) > 0
	return bound
}

// IsKnownKey reports whether p reads one key that the parameters give.
func (p *accessPath) IsKnownKey() bool {
	return p.IsSingleKey() && collect.All(p.Prefix, func(element prefixElement) bool { return element.Value.IsKnownAtStart() })
}

// mayRepeatRows reports whether p can reach several entries of one row. The owner must then test no value of an entry: that of a
// table.CurrentEntry can be stale, and the scan skips the others.
func (p *accessPath) mayRepeatRows() bool {
	return p.Index.mayHaveStaleEntries && (p.List != nil || len(p.Prefix) < len(p.Index.Keys))
}
