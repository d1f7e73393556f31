package sql_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// generator produces random schemas and statements whose results do not depend on the plan: no
// expression can fail, and every LIMIT follows a total order.
type generator struct {
	*rand.Rand
	tables     []generatedTable
	aliasCount int
	// callsRoutines adds true conditions that call a volatile routine, so that statements get the plan for side effects.
	callsRoutines bool
}

type generatedColumn struct{ name, typeName string }

type generatedTable struct {
	name    string
	columns []generatedColumn
	// keys holds the columns of each index. The first entry is the primary key, which may be empty.
	keys [][]generatedColumn
	// uniqueColumns cannot be updated in many rows, because the order would decide about violations.
	uniqueColumns []generatedColumn
}

var generatedTypes = []string{"int", "int", "int", "bigint", "text", "text", "numeric(6,1)", "boolean", "date", "timestamp"}

func pick[T any](g *generator, items []T) T { return items[g.IntN(len(items))] }

func (g *generator) choose(options ...string) string { return pick(g, options) }

func (g *generator) isOneIn(count int) bool { return g.IntN(count) == 0 }

func (g *generator) repeat(minimum, maximum int, separator string, generate func() string) string {
	items := make([]string, minimum+g.IntN(maximum-minimum+1))
	for index := range items {
		items[index] = generate()
	}
	return strings.Join(items, separator)
}

func joinColumns(columns []generatedColumn, format func(column generatedColumn) string) string {
	texts := make([]string, len(columns))
	for index, column := range columns {
		texts[index] = format(column)
	}
	return strings.Join(texts, ", ")
}

func getName(column generatedColumn) string { return column.name }

func (g *generator) pickColumns(columns []generatedColumn, maximum int) (picked []generatedColumn) {
	for _, index := range g.Perm(len(columns))[:1+g.IntN(min(maximum, len(columns)))] {
		picked = append(picked, columns[index])
	}
	return picked
}

func (g *generator) generateSchema() (statements []string) {
	for tableIndex := range 3 {
		table := generatedTable{name: "t" + strconv.Itoa(tableIndex), keys: make([][]generatedColumn, 1)}
		for index := range 4 + g.IntN(3) {
			table.columns = append(table.columns, generatedColumn{"c" + strconv.Itoa(index), pick(g, generatedTypes)})
		}
		definition := joinColumns(table.columns, func(column generatedColumn) string { return column.name + " " + column.typeName })
		if !g.isOneIn(5) {
			table.keys[0] = g.pickColumns(table.columns, 3)
			table.uniqueColumns = slices.Clone(table.keys[0])
			definition += ", PRIMARY KEY (" + joinColumns(table.keys[0], getName) + ")"
		}
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s (%s)", table.name, definition))
		for range g.IntN(4) {
			statements = append(statements, g.generateIndex(&table))
		}
		g.tables = append(g.tables, table)
		statements = append(statements, g.generateInsert(table, pick(g, []int{5, 30, 30, 130}))+" ON CONFLICT DO NOTHING")
	}
	return append(statements, "CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
}

func (g *generator) generateIndex(table *generatedTable) string {
	key := g.pickColumns(table.columns, 3)
	for index, column := range key {
		if column.typeName == "text" && g.isOneIn(3) {
			key[index].name = "lower(" + column.name + ")"
		}
	}
	text := fmt.Sprintf("INDEX ON %s (%s)", table.name,
		joinColumns(key, func(column generatedColumn) string { return column.name + g.choose("", "", " DESC") }))
	if g.isOneIn(4) {
		text += " INCLUDE (" + pick(g, table.columns).name + ")"
	}
	table.keys = append(table.keys, key)
	if g.isOneIn(4) {
		return "CREATE " + text + " WHERE " + key[0].name + g.choose(" IS NOT NULL", " IS NULL", g.choose(" > ", " <= ", " <> ")+g.generateLiteral(key[0].typeName))
	}
	if g.isOneIn(4) && !strings.Contains(text, "lower") {
		table.uniqueColumns = append(table.uniqueColumns, key...)
		return "CREATE UNIQUE " + text
	}
	return "CREATE " + text
}

func (g *generator) generateLiteral(typeName string) string {
	switch typeName {
	case "text":
		return g.choose("''", "'a'", "'A'", "'ab'", "'b'", "'B'", "'é'") + "::text"
	case "numeric(6,1)":
		return g.choose("-1.5", "0.0", "1.0", "2.5", "3.0", "300.0")
	case "boolean":
		return g.choose("true", "false")
	case "date", "timestamp": // An index on a timestamp is sharded.
		return fmt.Sprintf("%s '2020-01-0%d'", typeName, 1+g.IntN(6))
	}
	return g.choose("-1", "0", "1", "2", "3", "4", "5", "255", "256")
}

func (g *generator) generateNullable(typeName string) string {
	if g.isOneIn(8) {
		return "NULL::" + typeName
	}
	return g.generateLiteral(typeName)
}

func (g *generator) generateInsert(table generatedTable, rowCount int) string {
	return "INSERT INTO " + table.name + " VALUES " + g.repeat(rowCount, rowCount, ", ", func() string {
		return "(" + joinColumns(table.columns, func(column generatedColumn) string {
			if slices.Contains(table.keys[0], column) {
				return g.generateLiteral(column.typeName)
			}
			return g.generateNullable(column.typeName)
		}) + ")"
	})
}

// visibleColumns is what an expression can refer to. keys holds the indexes among the columns.
type visibleColumns struct {
	columns []generatedColumn
	keys    [][]generatedColumn
}

func (v visibleColumns) join(other visibleColumns) visibleColumns {
	return visibleColumns{slices.Concat(v.columns, other.columns), slices.Concat(v.keys, other.keys)}
}

func qualify(alias string, columns []generatedColumn) []generatedColumn {
	qualified := slices.Clone(columns)
	for index := range qualified {
		qualified[index].name = strings.Replace(qualified[index].name, "c", alias+".c", 1)
	}
	return qualified
}

func (t generatedTable) withAlias(alias string) visibleColumns {
	visible := visibleColumns{columns: qualify(alias, t.columns)}
	for _, key := range t.keys {
		if len(key) > 0 {
			visible.keys = append(visible.keys, qualify(alias, key))
		}
	}
	return visible
}

func (g *generator) pickKey(visible visibleColumns) []generatedColumn {
	if len(visible.keys) == 0 || g.isOneIn(4) {
		return g.pickColumns(visible.columns, 3)
	}
	key := pick(g, visible.keys)
	return key[:min(len(key), 1+g.IntN(len(key)+1))]
}

func (g *generator) generateValue(typeName string, visible visibleColumns, depth int) string {
	operand := func() string { return g.generateValue(typeName, visible, depth-1) }
	switch choice := g.IntN(14); {
	case depth <= 0:
	case choice == 0:
		return fmt.Sprintf("coalesce(%s, %s)", operand(), operand())
	case choice == 1 && len(visible.columns) > 0:
		return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", g.generateCondition(visible, visible, depth-1), operand(), operand())
	case choice == 2:
		return fmt.Sprintf("%s(%s, %s)", g.choose("nullif", "greatest", "least"), operand(), operand())
	case choice == 3 && strings.Contains(typeName, "int"):
		return fmt.Sprintf("(%s %s %s)", operand(), g.choose("+", "-"), operand())
	case choice == 4:
		return "(" + g.generateQuery([]string{typeName}, visible, depth-1) + " ORDER BY 1" + g.choose("", " DESC") + " LIMIT 1)"
	}
	candidates := slices.DeleteFunc(slices.Clone(visible.columns), func(column generatedColumn) bool { return column.typeName != typeName })
	if len(candidates) == 0 || g.isOneIn(5) {
		return g.generateNullable(typeName)
	}
	return pick(g, candidates).name
}

// generateCondition returns conjuncts on a prefix of a key of own. Their operands may read outer.
func (g *generator) generateCondition(own, outer visibleColumns, depth int) string {
	key := g.pickKey(own)
	operand := func(column generatedColumn) string { return g.generateValue(column.typeName, outer, depth-1) }
	newTuple := func() string { return "(" + joinColumns(key, operand) + ")" }
	switch names := "(" + joinColumns(key, getName) + ")"; g.IntN(14) {
	case 0:
		return names + g.choose(" < ", " <= ", " > ", " >= ", " = ", " <> ", " IS DISTINCT FROM ") + newTuple()
	case 1:
		return names + g.choose(" IN (", " IN (", " NOT IN (") + g.repeat(1, 5, ", ", newTuple) + ")"
	case 2:
		if depth > 0 {
			typeNames := strings.Split(joinColumns(key, func(column generatedColumn) string { return column.typeName }), ", ")
			return names + g.choose(" IN (", " IN (", " NOT IN (", " > ALL (", " <= ANY (") + g.generateQuery(typeNames, outer, depth-1) + ")"
		}
	case 3:
		if depth > 0 {
			return g.choose("EXISTS (", "NOT EXISTS (") + g.generateQuery([]string{"int"}, own.join(outer), depth-1) + ")"
		}
	case 4, 5:
		if depth > 0 {
			return g.choose("(", "(", "NOT (") + g.generateCondition(own, outer, depth-1) + g.choose(" OR ", " AND ") + g.generateCondition(own, own, depth-1) + ")"
		}
	}
	conjuncts := make([]string, len(key))
	for index, column := range key {
		newOperand := func() string { return operand(column) }
		switch choice := g.IntN(10); {
		case choice == 0:
			conjuncts[index] = column.name + g.choose(" IS NULL", " IS NOT NULL")
		case choice == 1:
			conjuncts[index] = column.name + " IN (" + g.repeat(1, 4, ", ", newOperand) + ")"
		case choice == 2:
			conjuncts[index] = column.name + " = ANY (ARRAY[" + g.repeat(1, 20, ", ", func() string { return g.generateNullable(column.typeName) }) + "])"
		case choice == 9 && column.typeName == "text":
			conjuncts[index] = column.name + " LIKE " + newOperand() + g.choose("", " || '%'", " || '_'")
		case choice >= 8 && column.typeName == "boolean":
			conjuncts[index] = g.choose("", "NOT ") + column.name
		case choice == 3 && index == len(key)-1:
			conjuncts[index] = column.name + " BETWEEN " + newOperand() + " AND " + newOperand()
		case choice < 7 && index == len(key)-1:
			conjuncts[index] = newOperand() + g.choose(" < ", " <= ", " > ", " >= ", " <> ") + column.name
		default:
			conjuncts[index] = column.name + " = " + newOperand()
		}
	}
	return strings.Join(conjuncts, " AND ")
}

func (g *generator) pickTypes() []string {
	return strings.Split(g.repeat(1, 3, ";", func() string { return pick(g, generatedTypes) }), ";")
}

func (g *generator) generateRelation(outer visibleColumns, depth int) (string, visibleColumns) {
	g.aliasCount++
	alias := "r" + strconv.Itoa(g.aliasCount)
	if depth <= 0 || !g.isOneIn(4) {
		table := pick(g, g.tables)
		return table.name + " " + alias, table.withAlias(alias)
	}
	var derived generatedTable
	typeNames := g.pickTypes()
	for index, typeName := range typeNames {
		derived.columns = append(derived.columns, generatedColumn{"c" + strconv.Itoa(index), typeName})
	}
	text := g.generateQuery(typeNames, outer, depth-1)
	if g.isOneIn(4) {
		text += g.generateOrder(len(typeNames))
	}
	if g.isOneIn(4) {
		text = fmt.Sprintf("WITH w%s AS %s(%s) TABLE w%[1]s%s", alias, g.choose("", "MATERIALIZED "), text, g.choose("", " UNION ALL TABLE w"+alias))
	}
	return fmt.Sprintf("LATERAL (%s) %s (%s)", text, alias, joinColumns(derived.columns, getName)), derived.withAlias(alias)
}

func (g *generator) generateFrom(outer visibleColumns, depth int) (string, visibleColumns) {
	text, visible := g.generateRelation(outer, depth)
	for count := 0; count < depth && g.isOneIn(2); count++ {
		kind, lateral := g.choose("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"), outer
		if kind == "JOIN" || kind == "LEFT JOIN" {
			lateral = visible.join(outer)
		}
		rightText, right := g.generateRelation(lateral, depth-1)
		if depth > 1 && g.isOneIn(5) {
			innerText, inner := g.generateRelation(outer, 0)
			rightText = fmt.Sprintf("(%s %s %s ON %s)", rightText, g.choose("JOIN", "LEFT JOIN"), innerText, g.generateEquality(inner, right))
			right = right.join(inner)
		}
		condition := g.generateEquality(right, visible)
		if g.isOneIn(3) {
			condition += " AND " + g.generateCondition(right.join(visible), visible, 0) + g.generateCall(right.join(visible))
		}
		text, visible = fmt.Sprintf("%s %s %s ON %s", text, kind, rightText, condition), visible.join(right)
	}
	return text, visible
}

func (g *generator) generateEquality(own, other visibleColumns) string {
	key := g.pickKey(own)
	return "(" + joinColumns(key, getName) + ") = (" + joinColumns(key, func(column generatedColumn) string {
		return g.generateValue(column.typeName, other, 0)
	}) + ")"
}

func (g *generator) generateFromWhere(outer visibleColumns, depth int) (string, visibleColumns) {
	text, visible := g.generateFrom(outer, depth)
	if !g.isOneIn(4) {
		text += " WHERE " + g.generateCondition(visible, outer, depth) + g.generateCall(visible)
	}
	return " FROM " + text, visible
}

func (g *generator) generateCall(visible visibleColumns) string {
	if !g.callsRoutines || g.isOneIn(3) {
		return ""
	}
	return " AND " + g.choose("get_one()", "get_one()", "(SELECT get_one())") + " >= num_nulls(" + pick(g, visible.columns).name + ")"
}

// generateAggregate returns an aggregate of type typeName over a column of visible.
func (g *generator) generateAggregate(typeName string, visible visibleColumns) string {
	filter := ""
	if g.isOneIn(4) {
		filter = " FILTER (WHERE " + g.generateCondition(visible, visibleColumns{}, 0) + ")"
	}
	column := pick(g, visible.columns)
	switch {
	case column.typeName == typeName && typeName == "boolean":
		return g.choose("bool_and(", "bool_or(") + column.name + ")" + filter
	case column.typeName == typeName:
		return g.choose("min(", "max(") + column.name + ")" + filter
	case typeName == "text":
		return fmt.Sprintf("(array_agg(%s%s ORDER BY %[2]s DESC)%s)::text", g.choose("", "DISTINCT "), column.name, filter)
	case typeName == "boolean":
		return "(count(*)" + filter + " > 2)"
	case typeName == "date" || typeName == "timestamp":
		return "(date '2020-01-01' + (count(*)" + filter + ")::int)::" + typeName
	}
	return fmt.Sprintf("(count(%s)%s %% 1000)::%s", g.choose("*", column.name, "DISTINCT "+column.name), filter, typeName)
}

// generateQuery returns a query without ORDER BY whose columns have typeNames.
func (g *generator) generateQuery(typeNames []string, outer visibleColumns, depth int) string {
	if depth > 0 && g.isOneIn(8) {
		return fmt.Sprintf("(%s) %s (%s)", g.generateQuery(typeNames, outer, depth-1),
			g.choose("UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"), g.generateQuery(typeNames, outer, depth-1))
	}
	from, visible := g.generateFromWhere(outer, depth)
	newTarget := func(typeName string) string {
		return g.generateValue(typeName, visible.join(visible).join(outer), depth)
	}
	switch g.IntN(8) {
	case 0:
		newTarget = func(typeName string) string { return g.generateAggregate(typeName, visible) }
	case 1:
		keys := visibleColumns{columns: g.pickColumns(visible.columns, 2)}
		from += " GROUP BY " + joinColumns(keys.columns, getName) + g.choose("", " HAVING "+g.generateAggregate("boolean", visible))
		newTarget = func(typeName string) string {
			return g.choose(g.generateAggregate(typeName, visible), g.generateValue(typeName, keys, depth))
		}
	case 2:
		plain := newTarget
		newTarget = func(typeName string) string {
			if !strings.Contains(typeName, "int") {
				return plain(typeName)
			}
			return fmt.Sprintf("(%s OVER (PARTITION BY %s ORDER BY %s%s))::%s", g.choose("rank()", "dense_rank()", "count(*)"),
				pick(g, visible.columns).name, pick(g, visible.columns).name, g.choose("", " DESC", " NULLS FIRST"), typeName)
		}
	}
	targets := make([]string, len(typeNames))
	for index, typeName := range typeNames {
		targets[index] = newTarget(typeName)
	}
	return "SELECT " + g.choose("", "", "", "DISTINCT ") + strings.Join(targets, ", ") + from
}

func (g *generator) generateOrder(columnCount int) string {
	direction, position := g.choose("", " DESC"), 0
	return " ORDER BY " + g.repeat(columnCount, columnCount, ", ", func() string {
		position++
		return strconv.Itoa(position) + g.choose(direction, direction, direction, direction, " DESC", " NULLS FIRST", " DESC NULLS LAST")
	}) + g.choose("", " LIMIT 1", " LIMIT 4", " LIMIT 7 OFFSET 2")
}

func (g *generator) generateSelect() string {
	if g.isOneIn(2) {
		typeNames := g.pickTypes()
		return g.generateQuery(typeNames, visibleColumns{}, 1+g.IntN(2)) + g.choose("", g.generateOrder(len(typeNames)))
	}
	from, visible := g.generateFromWhere(visibleColumns{}, g.IntN(3))
	key := g.pickKey(visible)
	switch g.IntN(6) {
	case 0:
		return "SELECT " + g.choose("count(*)", "min("+key[len(key)-1].name+")", "max("+key[len(key)-1].name+")") + from
	case 1:
		return "SELECT *" + from
	}
	locking := ""
	if !strings.Contains(from, "JOIN") && !strings.Contains(from, "LATERAL") {
		locking = g.choose("", " FOR UPDATE", " FOR UPDATE SKIP LOCKED", " FOR SHARE")
	}
	// A volatile routine changes how rows are locked.
	return "SELECT " + joinColumns(key, getName) + g.choose("", "", ", get_one()") + from + g.generateOrder(len(key)) + locking
}

// generateChange returns an INSERT, UPDATE or DELETE, at times beside a WITH query that changes how it locks.
func (g *generator) generateChange() string {
	return g.choose("", "", "WITH w AS (SELECT get_one()) ", "WITH w AS (DELETE FROM "+pick(g, g.tables).name+" WHERE false) ") + g.generateSingleChange()
}

func (g *generator) generateSingleChange() string {
	table := pick(g, g.tables)
	visible, column := table.withAlias("r0"), pick(g, table.columns)
	where := " WHERE " + g.generateCondition(visible, visibleColumns{}, 1)
	value := g.generateValue(column.typeName, visible, 1)
	otherText, other := g.generateRelation(visibleColumns{}, 0)
	switch choice := g.IntN(8); {
	case choice == 0:
		return "DELETE FROM " + table.name + " r0" + g.choose(where, " USING "+otherText+where+" AND "+g.generateEquality(other, visible)) + " RETURNING r0.*"
	case choice == 1:
		return g.generateInsert(table, 1)
	case choice == 2 && len(table.keys[0]) > 0:
		return fmt.Sprintf("%s ON CONFLICT (%s) DO UPDATE SET %s = excluded.%[3]s RETURNING *",
			g.generateInsert(table, 1+g.IntN(3)), joinColumns(table.keys[0], getName), column.name)
	case choice <= 3 || len(table.keys[0]) == 0 && slices.Contains(table.uniqueColumns, column):
		return g.generateInsert(table, 20) + " ON CONFLICT DO NOTHING"
	case len(table.keys[0]) > 0 && (choice == 4 || slices.Contains(table.uniqueColumns, column)):
		where += fmt.Sprintf(" AND (%s) = (%s)", joinColumns(table.keys[0], getName),
			joinColumns(table.keys[0], func(column generatedColumn) string { return g.generateLiteral(column.typeName) }))
		if strings.Contains(column.typeName, "int") {
			value = column.name + g.choose(" + ", " - ") + value
		}
	case choice == 5:
		where = " FROM " + otherText + where + " AND " + g.generateEquality(other, visible)
	case choice == 6 && strings.Contains(column.typeName, "int"):
		value, where = "r0."+column.name+" + 1", " FROM "+otherText+" WHERE "+g.generateEquality(visible, other)
	}
	return fmt.Sprintf("UPDATE %s r0 SET %s = %s%s%s", table.name, column.name, value, where, g.choose("", " RETURNING r0.*"))
}
