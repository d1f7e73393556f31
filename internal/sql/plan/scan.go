package plan

import (
	"slices"
	"strings"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/failure"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// TableScan reads a table along an access path.
type TableScan struct {
	Source *tree.TableSource
	Path   *accessPath
	Demand *Demand

	Options kv.ReadOptions
	Decoder *table.Decoder
	// FetchDecoder reads the columns that a secondary index lacks from the primary index. It may be nil.
	FetchDecoder *table.Decoder
	// Pushed holds the residual conjuncts that the owner of the data evaluates, and filter the others.
	Pushed []PushedCondition
	Filter []*tree.Expression
	// LockFilter holds those of filter that the owner evaluates before it locks a row, and FetchFilter before it returns a fetched one.
	LockFilter, FetchFilter []PushedCondition
	tableStatistics         *statistics.Table
	FetchSite               kv.ReadSite
	// DecodesTextKey is set if decoded values can alias the key.
	DecodesTextKey bool

	// With reduced or threshold, which may be nil, the scan returns rows in no particular order.
	Reduced   *ReducedScan
	Threshold *sortThreshold
	// Classifier is set if the path can reach several entries of a row.
	Classifier *table.EntryClassifier
	// An Unlocked scan reads each batch and each row at another time. So an update can make it reach a row twice, which
	// OmitsRepeatedRows prevents. OrderElements lists the positions of the key elements that give it its order, and that a fetched row
	// may no longer have.
	OmitsRepeatedRows bool
	OrderElements     []int
	hasMovableEntries bool
	// The owners return a random sample with IsSampled, or the first rows in the order of SortKeys, as the state with SelectionID says.
	IsSampled   bool
	SortKeys    []kv.SortKey
	SelectionID int
	// LockStamp is the slot for kv.GetLockStamp of the current row, or nil.
	LockStamp tree.SlotSet
	// LocksEachRow makes the scan lock no row before its consumer, which can wait, has finished the previous one.
	LocksEachRow bool
	// CursorScan, unless it is nil, replaces a locking scan below a sort in a cursor, which locks each row at its fetch.
	CursorScan *TableScan
}

func (p *planner) newTableScan(source *tree.TableSource, request planRequest) *TableScan {
	return p.newPathScan(source, p.choosePath(source, request), request)
}

func (p *planner) newPathScan(source *tree.TableSource, path *accessPath, request planRequest) *TableScan {
	if path.List != nil && path.List.prepare != nil {
		path.List.prepare()
	}
	s := &TableScan{Source: source, Path: path, tableStatistics: p.getStatistics(source)}
	if path.isOrdered {
		s.Demand = request.demand
	}
	if source.IsUnlocked {
		s.Options.Mode = kv.Unlocked
	}
	s.Options.Site, s.Options.IsForUpdate = p.getReadSite(source, path.Index.Index), slices.Contains(p.LockedTables, source.Table)
	for _, conjunct := range path.residual {
		if !p.isEnabled(tuning.OwnerFilters) {
			s.Filter = append(s.Filter, conjunct)
			continue
		}
		condition, isPushed := path.pushCondition(source, conjunct)
		if !isPushed || path.IsPoint {
			s.Filter = append(s.Filter, conjunct)
			condition, isPushed = path.pushList(source, conjunct)
		}
		if !isPushed || path.IsPoint || path.mayRepeatRows() && !condition.IsInKey {
			continue
		}
		s.Pushed = append(s.Pushed, condition)
		if !condition.IsInKey {
			s.Options.Columns |= row.GetMask(condition.Column.ID)
		}
	}
	if path.Index.mayHaveStaleEntries {
		s.Filter = slices.Clone(request.conjuncts)
	}
	if source.IsUnlocked && path.IsPoint && path.Index.IsPrimary() { // so that the owner skips only a row that matches
		s.LockFilter = p.newRowFilter(source, s.Filter)
	}
	needed := request.needed.Union(tree.GetInputs(s.Filter...))
	if path.mayRepeatRows() {
		s.Classifier = failure.Must(table.GetEntryClassifier(p.Host, p.Catalog, path.Index.Index))
		needed = needed.Union(collect.Map(s.Classifier.Positions, func(position int) int { return source.Slots[position] }))
	}
	if source.IsUnlocked {
		needed = needed.Union(s.findMovableElements(request.order))
	}
	// Rows are locked by their primary keys, so only a fetch skips all the locked rows of a batch at once.
	needsFetch := !path.covers(source, needed) || source.IsUnlocked && !path.Index.IsPrimary()
	if source.IsUnlocked && p.candidates != nil && !p.isTestedByOwner(s) {
		needed = needed.Union(getConditionInputs(p.candidates))
		if s.Options.Scope = kv.LockedRows; needsFetch {
			s.Options.Scope = kv.LockedEntries
			s.Filter = append(s.Filter, collect.Filter(request.conjuncts, func(e *tree.Expression) bool { // the row can be older than its entry
				return !e.IsCostly && !e.IsVolatile() && !slices.Contains(s.Filter, e)
			})...)
		}
	}
	if needsFetch {
		s.FetchDecoder, s.FetchSite = newValueDecoder(source, needed), p.getReadSite(source, source.Table.Primary)
		s.FetchFilter = p.newRowFilter(source, s.Filter)
		needed = source.GetKeySlots()
	}
	if source.IsUnlocked && needsFetch { // an entry can commit before its row, whose owner must not skip a version that does not match
		s.FetchFilter = p.newRowFilter(source, request.conjuncts)
	}
	positions := source.GetPositions(needed)
	s.Decoder = table.NewDecoder(path.Index.Index, positions)
	s.Options.Columns |= s.Decoder.GetMask()
	s.Options.HighColumns = s.Decoder.GetHighColumns()
	s.DecodesTextKey = slices.ContainsFunc(path.Index.Elements, func(element tree.SortKey) bool {
		return element.Value.ValueType.Kind == types.KindText && element.Value.Inputs.Overlaps(needed)
	})
	return s
}

// findMovableElements sets hasMovableEntries and OrderElements, and returns the slots that the latter read.
func (s *TableScan) findMovableElements(order []tree.SortKey) (inputs tree.SlotSet) {
	path, updatable := s.Path, s.Source.Slots.Subtract(s.Source.GetKeySlots())
	for position, element := range path.Index.Elements {
		isFixed := position < len(path.Prefix) && (path.Prefix[position].Value != nil || path.Prefix[position].IsNull)
		if isFixed || !element.Value.Inputs.Overlaps(updatable) {
			continue
		}
		s.hasMovableEntries = true
		isSortKey := slices.ContainsFunc(order, func(key tree.SortKey) bool { return key.Value.IsEqual(element.Value) })
		if isSortKey && path.isOrdered {
			s.OrderElements, inputs = append(s.OrderElements, position), inputs.Union(element.Value.Inputs)
		}
	}
	return inputs
}

// newValueDecoder returns a decoder of the primary index that needs no key: it omits the columns
// that only the key holds.
func newValueDecoder(s *tree.TableSource, needed tree.SlotSet) *table.Decoder {
	inKey := collect.Filter(s.GetKeySlots(), func(slot int) bool { return s.Table.Columns[slot-s.Slots[0]].Type.IsKeyDecodable() })
	return table.NewDecoder(s.Table.Primary, s.GetPositions(needed.Subtract(inKey)))
}

func (p *planner) planScan(s *TableScan) *Node {
	if s.hasMovableEntries {
		p.movableScans = append(p.movableScans, s)
	}
	s.Reduced = p.planReduction(s, p.reductions[s.Source])
	result := s.describe(&ScanOperator{Scan: s})
	result.isOrdered, result.IsSingleRow, result.scan = s.Path.isOrdered, s.Path.IsSingleKey(), s
	if s.Reduced != nil {
		result.Provides = result.Provides.Union(p.reductions[s.Source].slots)
	}
	return result
}

// planCount stores the number of matching rows in a slot.
func (s *TableScan) planCount(slot int) *Node {
	result := s.describe(&CountOperator{Scan: s, Slot: slot})
	result.Label, result.Provides = "Count by "+result.Label, tree.SlotSet{slot}
	return result
}

func (s *TableScan) describe(operator any) *Node {
	path, label := s.Path, "Index Scan"
	switch {
	case path.IsPoint:
		label = "Index Lookup"
	case path.IsReverse:
		label = "Index Scan Backward"
	case path.Index.IsPrimary() && path.Prefix == nil && path.lower == nil && path.upper == nil:
		label = "Seq Scan"
	}
	if search := path.GetTokenSearch(); search != nil {
		label = "Inverted Index Scan using " + search.Index.Name
	} else if label != "Seq Scan" {
		label += " using " + path.Index.Name
	}
	result := newPlan(label+" on "+s.Source.Table.Name, s.Source.Slots, operator)
	if path.List != nil && path.List.Input != nil {
		result.Children = []*Node{path.List.Input}
	}
	return result
}

// ListDetails returns the lines that EXPLAIN prints below the label of p.
func (p *Node) ListDetails() []string {
	switch operator := p.Operator.(type) {
	case *ScanOperator:
		return operator.Scan.listDetails()
	case *CountOperator:
		return operator.Scan.listDetails()
	}
	return nil
}

func (s *TableScan) listDetails() (details []string) {
	addDetail := func(title string, names []string) {
		if len(names) > 0 {
			details = append(details, title+": "+strings.Join(names, ", "))
		}
	}
	getNames := func(slots tree.SlotSet) []string {
		return collect.Map(s.Source.GetPositions(slots), func(position int) string { return s.Source.Table.Columns[position].Name })
	}
	elements := tree.GetSortValues(s.Path.Index.Elements)
	if s.Path.GetTokenSearch() == nil {
		addDetail("Key Prefix", getNames(tree.GetInputs(elements[:len(s.Path.Prefix)]...)))
	}
	if s.Path.lower != nil || s.Path.upper != nil {
		addDetail("Key Range", getNames(elements[len(s.Path.Prefix)].Inputs))
	}
	addDetail("Filter at Owner", collect.Map(s.Pushed, func(condition PushedCondition) string { return condition.Column.Name }))
	if s.Threshold != nil {
		addDetail("Sort Limit at Owner", []string{s.Threshold.Column.Name})
	}
	if s.IsSampled {
		addDetail("Mode", []string{"random sample at owner"})
	} else if s.SortKeys != nil {
		addDetail("Mode", []string{"first rows at owner"})
	}
	if s.Reduced != nil {
		addDetail("Mode", []string{"partial aggregation at owner"})
	}
	addDetail("Filter", getNames(tree.GetInputs(s.Filter...)))
	if s.FetchDecoder != nil {
		addDetail("Fetch", []string{"primary index"})
	}
	if s.Options.Mode != kv.Snapshot {
		addDetail("Mode", []string{modeNames[s.Options.Mode]})
	}
	return details
}

var modeNames = map[kv.ReadMode]string{kv.Shared: "shared", kv.Exclusive: "exclusive", kv.Unlocked: "unlocked rows only"}
