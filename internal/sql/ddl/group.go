package ddl

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// chooseGroup returns the partition group of index, which follows from its first key element.
func (e *editor) chooseGroup(index *catalog.Index) keys.GroupID {
	first, primary := index.Keys[0], e.table.Primary
	if index != primary && haveSameOrder(first, primary.Keys[0]) && first.Column == primary.Keys[0].Column {
		return primary.Group
	}
	for _, option := range e.table.Options {
		if index == primary && strings.HasPrefix(option, partitionGroupOption+"=") {
			return e.getNamedGroup(option)
		}
	}
	if first.Column == 0 || first.Column == catalog.RowIDColumn {
		return e.allocateGroup()
	}
	if group := e.findParentGroup(first); group != 0 {
		return group
	}
	column := e.table.Columns[first.Position]
	name := "column=" + trimTablePrefix(e.table, column.Name) + " " + getKeyFamily(first.Type)
	if first.Descending {
		name += " desc"
	}
	sharding, position, isGrowing := e.findGrowingElement(index)
	switch isGeneric := slices.Contains(genericKeyNames, strings.ToLower(column.Name)); {
	case isGrowing:
		group := keys.NewShardedGroup(e.allocateGroup(), sharding, position)
		if column.Sequence != 0 && !isGeneric {
			e.nameGroup(name, group)
		}
		return group
	case isGeneric:
		return e.allocateGroup()
	}
	return e.getNamedGroup(name)
}

// genericKeyNames are the column names that unrelated tables have in common.
var genericKeyNames = []string{"id", "pk", "uuid"}

// maxTablePrefixLength bounds the abbreviation of a table with which some schemas start all its column names.
const maxTablePrefixLength = 3

// trimTablePrefix removes that abbreviation from columnName unless the rest is generic, so that d_w_id, s_w_id and w_id match.
func trimTablePrefix(definition *catalog.Table, columnName string) string {
	prefix, rest, _ := strings.Cut(columnName, "_")
	columns := definition.GetVisibleColumns()
	if len(prefix) > maxTablePrefixLength || len(columns) == 1 || slices.Contains(genericKeyNames, strings.ToLower(rest)) ||
		slices.ContainsFunc(columns, func(column *catalog.Column) bool { return !strings.HasPrefix(column.Name, prefix+"_") }) {
		return columnName
	}
	return rest
}

// findGrowingElement finds the key element that makes new entries of index arrive at one end, or at a few.
func (e *editor) findGrowingElement(index *catalog.Index) (sharding keys.Sharding, position int, found bool) {
	elements := index.Keys[:1]
	if !index.Unique {
		elements = slices.Concat(index.Keys, table.ListSuffixKeys(index))
	}
	for position, key := range elements[:min(len(elements), keys.MaxShardPosition+1)] {
		switch column := e.table.GetColumn(key.Column); {
		case column == nil:
			return 0, 0, false
		case column.Sequence != 0:
			return keys.ByIntegerRun, position, true
		case key.Type.Is(types.Timestamp), key.Type.Is(types.TimestampTZ), column.Default != nil && column.Default.Text == "uuidv7()":
			return keys.ByHash, position, true
		case !hasFewValues(column):
			return 0, 0, false
		}
	}
	return 0, 0, false
}

// hasFewValues also goes by name, because ORMs store an enumeration as a plain string or integer.
func hasFewValues(column *catalog.Column) bool {
	name := strings.ToLower(column.Name)
	return column.Type.Is(types.Bool) || column.Type.Category == types.CategoryEnum || strings.HasSuffix(name, "status") || strings.HasSuffix(name, "state")
}

// findParentGroup returns the group of an index that starts with the column that first references, or 0.
func (e *editor) findParentGroup(first *catalog.IndexKey) keys.GroupID {
	for _, foreignKey := range e.table.ForeignKeys {
		if match := slices.Index(foreignKey.Columns, first.Column); match >= 0 {
			for _, index := range e.getTable(foreignKey.Parent).ListIndexes() {
				_, position := index.Group.GetSharding()
				if index.Group.IsSharded() && position > 0 {
					continue
				}
				if index.Group != 0 && index.Keys[0].Column == foreignKey.ParentColumns[match] && haveSameOrder(first, index.Keys[0]) {
					return index.Group
				}
			}
		}
	}
	return 0
}

func haveSameOrder(a, b *catalog.IndexKey) bool {
	return a.Descending == b.Descending && getKeyFamily(a.Type) == getKeyFamily(b.Type)
}

// getKeyFamily returns a name shared by the types whose equal values have equal keys.
func getKeyFamily(t *types.Type) string {
	switch {
	case t.IsInteger():
		return "integer"
	case t.Is(types.Varchar):
		return "text"
	case t.Element != nil:
		return getKeyFamily(t.Element) + "[]"
	case t.Category == types.CategoryEnum:
		return "enum " + strconv.Itoa(int(t.OID))
	}
	return t.Name
}

func (c *change) getNamedGroup(name string) keys.GroupID {
	if c.allocations.Groups[name] == 0 {
		c.nameGroup(name, c.allocateGroup())
	}
	return c.allocations.Groups[name]
}

// groupPruneInterval is the number of new names between two removals of the unused ones.
const groupPruneInterval = 256

func (c *change) nameGroup(name string, group keys.GroupID) {
	names := c.allocations.Groups
	if len(names) > 0 && len(names)%groupPruneInterval == 0 {
		isUsed := map[keys.GroupID]bool{}
		for _, index := range catalog.List[*catalog.Index](c.schema.GetCluster()) {
			isUsed[index.Group], isUsed[index.RowGroup] = true, true
		}
		// The statement may not have stored the indexes of its own groups yet.
		firstNewGroup := c.schema.GetAllocations().NextGroupID
		maps.DeleteFunc(names, func(_ string, named keys.GroupID) bool { return !isUsed[named] && named.GetAllocated() < firstNewGroup })
	}
	names[name] = group
}

func (c *change) allocateGroup() keys.GroupID {
	c.allocations.NextGroupID++
	return c.allocations.NextGroupID - 1
}
