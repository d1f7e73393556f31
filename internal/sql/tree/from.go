package tree

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
)

type JoinKind uint8

const (
	NoJoin JoinKind = iota
	// InnerJoin has any number of children. With none it yields one row.
	InnerJoin
	LeftJoin
	FullJoin
)

// FromNode is a join or a leaf of a FROM clause.
type FromNode struct {
	Kind       JoinKind
	Children   []*FromNode
	Conditions []*Expression
	// Provides holds the slots that a row of the node sets.
	Provides SlotSet

	// A leaf has a table, or else a source.
	Table  *TableSource
	Source LeafSource
	// Requires holds the slots of other relations that a leaf reads.
	Requires SlotSet
	// RowNumber is the slot that identifies a row of a leaf other than a table.
	RowNumber SlotSet
	// IsTarget is set for the table that UPDATE or DELETE changes, which does not count as written before the other relations.
	IsTarget bool

	// Presence is a slot that is NULL if an outer join has replaced the row, or nil.
	Presence       SlotSet
	IsPresenceUsed bool
	// IsUnlockable is set if a locking clause skips the node.
	IsUnlockable bool
}

func NewJoin(kind JoinKind, conditions []*Expression, children ...*FromNode) *FromNode {
	provides := SlotSet(nil).Union(collect.Map(children, func(child *FromNode) SlotSet { return child.Provides })...)
	return &FromNode{Kind: kind, Children: children, Conditions: conditions, Provides: provides}
}

// GetRequires returns the slots outside n that n reads.
func (n *FromNode) GetRequires() SlotSet {
	return n.Requires.Union(GetInputs(n.Conditions...)).Union(collect.Map(n.Children, (*FromNode).GetRequires)...).Subtract(n.Provides)
}

func (n *FromNode) VisitLeaves(visit func(leaf *FromNode)) {
	if n.Kind == NoJoin {
		visit(n)
	}
	for _, child := range n.Children {
		child.VisitLeaves(visit)
	}
}

// ContainsNode reports whether n or a node below it matches.
func (n *FromNode) ContainsNode(matches func(*FromNode) bool) bool {
	return matches(n) || slices.ContainsFunc(n.Children, func(child *FromNode) bool { return child.ContainsNode(matches) })
}

func (n *FromNode) HasOnlyTables() bool {
	result := true
	n.VisitLeaves(func(leaf *FromNode) { result = result && leaf.Table != nil })
	return result
}

// Flatten returns the operands and the conditions of the inner join n and of the inner joins inside it.
func (n *FromNode) Flatten() (items []*FromNode, conditions []*Expression) {
	for _, child := range n.Children {
		if child.Kind == InnerJoin && !child.IsPresenceUsed {
			innerItems, innerConditions := child.Flatten()
			items, conditions = append(items, innerItems...), append(conditions, innerConditions...)
		} else {
			items = append(items, child)
		}
	}
	return items, append(conditions, n.Conditions...)
}

// GetOnlyTable returns the table and the conditions of n, or nil if n is more than one filtered table.
func (n *FromNode) GetOnlyTable() (*TableSource, []*Expression) {
	if n.Kind != InnerJoin || n.IsPresenceUsed {
		return n.Table, nil
	}
	if items, conditions := n.Flatten(); len(items) == 1 && items[0].Table != nil {
		return items[0].Table, conditions
	}
	return nil, nil
}

func (n *FromNode) IsOneTimeFilter(e *Expression) bool {
	return !e.IsVolatile() && !e.Inputs.Overlaps(n.Provides)
}

// GetRowIdentity returns slots whose values differ between any two rows of n.
func (n *FromNode) GetRowIdentity() SlotSet {
	if n.Table != nil {
		return n.Table.GetKeySlots()
	}
	return n.RowNumber.Union(collect.Map(n.Children, (*FromNode).GetRowIdentity)...)
}

// GetPrefixIdentity is GetRowIdentity for the relations of n up to the last one that provides one of slots, or for all if none does.
func (n *FromNode) GetPrefixIdentity(slots SlotSet) SlotSet {
	for last := len(n.Children) - 1; last >= 0 && n.Kind != FullJoin && !n.Presence.Overlaps(slots); last-- {
		if slots.Overlaps(n.Children[last].Provides) {
			earlier := collect.Filter(n.Children[:last], func(child *FromNode) bool { return !child.IsTarget || slots.Overlaps(child.Provides) })
			return n.Children[last].GetPrefixIdentity(slots).Union(collect.Map(earlier, (*FromNode).GetRowIdentity)...)
		}
	}
	return n.GetRowIdentity()
}

// TableSource is one use of a table. Its slots hold a row in the layout of package table.
type TableSource struct {
	Table   *catalog.Table
	Columns []Column
	Slots   SlotSet
	// IsUnlocked selects kv.Unlocked reads, for SKIP LOCKED.
	IsUnlocked bool
	// IsInSubquery is set once the query that names the table is bound. An enclosing one cannot group by its primary key.
	IsInSubquery bool
}

func (s *TableSource) GetKeySlots() SlotSet {
	return SlotSet(nil).Union(collect.Map(s.Table.Primary.Keys, func(key *catalog.IndexKey) int { return s.Slots[key.Position] }))
}

// GetColumn returns the column that e reads unchanged, or nil.
func (s *TableSource) GetColumn(e *Expression) *catalog.Column {
	if e.Kind != SlotKind || !s.Slots.Contains(e.Index) {
		return nil
	}
	return s.Table.Columns[e.Index-s.Slots[0]]
}

func (s *TableSource) GetPositions(slots SlotSet) []int {
	return collect.Map(slots.Intersect(s.Slots), func(slot int) int { return slot - s.Slots[0] })
}

// IndexDefinition is an index whose expressions read the slots of a TableSource.
type IndexDefinition struct {
	*catalog.Index
	// Elements holds the elements that every key has, in order.
	Elements  []SortKey
	Predicate []*Expression
}
