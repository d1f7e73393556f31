package sql_test

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/sql"
)

// In a join, PostgreSQL's calls depend on its plan. So this generator states the guarantees of docs/reference/sql-functions.md as queries without side
// effects, which list the expected calls.

// relationSet has bit n for the relation with the alias rn.
type relationSet uint

func (s relationSet) includes(other relationSet) bool { return other&^s == 0 }

// joinPart is a relation or a condition. A relation has the columns a, b and id, which is unique in each scan.
type joinPart struct {
	text  string
	reads relationSet
	// arguments holds those of its call of a write_ function, if it has one.
	arguments string
	// on is the ON clause of a left join, or empty.
	on string
	// isInOnClause moves a condition to the inner join of the last relation that it reads.
	isInOnClause bool
}

// onCallSeparator precedes the arguments of a call in joinPart.on.
const onCallSeparator = " AND write_value("

type generatedJoin struct {
	chooser
	relations, conditions []joinPart
	// hasSingleKey restricts r0.id to one value. No other equality is implied, since that would prevent further calls.
	hasSingleKey bool
}

func (j *generatedJoin) drawColumn(relation int) joinPart {
	return joinPart{text: fmt.Sprintf("r%d.%s", relation, j.choose("id", "a", "b")), reads: 1 << relation}
}

// drawLink returns a comparison of a column of relation with one of an earlier relation.
func (j *generatedJoin) drawLink(relation int) joinPart {
	left, right := j.drawColumn(relation), j.drawColumn(j.drawInteger(0, relation-1))
	if j.hasSingleKey && right.text == "r0.id" {
		right.text += " + 0"
	}
	return joinPart{text: left.text + j.choose(" = ", " = ", " <= ") + right.text, reads: left.reads | right.reads}
}

func (j *generatedJoin) drawPureRelation(position int) joinPart {
	table := j.choose("t1", "t2", "t0")
	if position > 0 && j.isOneIn(6) {
		column := j.drawColumn(j.drawInteger(0, position-1))
		column.text = fmt.Sprintf(j.choose("pure_set(0, %s)", "LATERAL (SELECT * FROM "+table+" WHERE b >= %s ORDER BY id LIMIT 2)",
			"LATERAL (SELECT DISTINCT * FROM "+table+" WHERE b <> %s)"), column.text)
		return column
	}
	return joinPart{text: j.choose(table, table, "(SELECT * FROM "+table+" WHERE b <> 2)",
		"(SELECT b AS id, max(a) AS a, min(id) AS b FROM "+table+" GROUP BY b)", "(VALUES (1, 1, 2), (2, 1, 2), (3, NULL, 1))",
		"(TABLE "+table+" UNION ALL SELECT 0, 1, 1)", "pure_set(1, 2)",
		"(SELECT coalesce(x.id, y.id + 2) AS id, x.a, coalesce(y.b, 0) AS b FROM t2 x FULL JOIN t1 y ON x.id = y.id + 2)")}
}

func (j *generatedJoin) drawCall(position int) joinPart {
	call := j.drawColumn(j.drawInteger(0, position-1))
	call.arguments = fmt.Sprintf("%d, %s", position, call.text)
	call.text = fmt.Sprintf(j.choose("write_set(%s)", "LATERAL (SELECT 1, write_value(%s), 2 OFFSET 0)", "LATERAL (SELECT * FROM write_set(%s))",
		"ROWS FROM (abs(1), write_value(%s), abs(2))"), call.arguments)
	return call
}

func drawJoin(t *rapid.T) *generatedJoin {
	j := &generatedJoin{chooser: chooser{t}}
	if j.hasSingleKey = j.isOneIn(8); j.hasSingleKey {
		j.conditions = []joinPart{{text: "r0.id = " + j.drawConstant(), reads: 1}}
	}
	count := j.drawInteger(2, 5)
	for position := range count {
		var relation joinPart
		if position > 0 && j.isOneIn(3) {
			relation = j.drawCall(position)
		} else {
			relation = j.drawPureRelation(position)
		}
		link := joinPart{text: "true"}
		if position > 0 && (relation.reads == 0) != j.isOneIn(5) {
			link = j.drawLink(position)
		}
		if position > 0 && j.isOneIn(3) {
			relation.on, relation.reads = link.text, relation.reads|link.reads
			if relation.arguments == "" && j.isOneIn(3) {
				relation.arguments = fmt.Sprintf("%d, r%[1]d.b", position)
				relation.on += onCallSeparator + relation.arguments + ") <> 1"
			}
		} else if link.reads != 0 {
			j.conditions = append(j.conditions, link)
		}
		j.relations = append(j.relations, relation)
	}
	for range j.drawInteger(0, 3) {
		condition := j.drawColumn(j.drawInteger(0, count-1))
		comparison := condition.text + j.choose(" <> ", " <= ", " >= ", " + 0 = ") + j.drawConstant()
		condition.text = j.choose(comparison, comparison+" + (clock_timestamp() IS NULL)::int", condition.text+" IN (SELECT b FROM t0)",
			"("+comparison+") IS NOT FALSE")
		j.conditions = append(j.conditions, condition)
	}
	if j.isOneIn(2) {
		condition := j.drawColumn(j.drawInteger(0, count-1))
		condition.arguments = "9, " + condition.text
		condition.text = "write_value(" + condition.arguments + ")" + j.drawOperator() + j.drawConstant()
		j.conditions = slices.Insert(j.conditions, j.drawInteger(0, len(j.conditions)), condition)
	}
	for index := range j.conditions {
		j.conditions[index].isInOnClause = j.isOneIn(3)
	}
	if j.isOneIn(6) {
		j.conditions = append(j.conditions, joinPart{text: j.drawOneTimeFilter()})
	}
	return j
}

// findClause returns the position of the join that holds condition, or -1 for WHERE.
func (j *generatedJoin) findClause(condition joinPart) int {
	if position := bits.Len(uint(condition.reads)) - 1; condition.isInOnClause && j.relations[position].on == "" {
		return position
	}
	return -1
}

// formatClauses returns FROM and WHERE with relations and those of conditions that read no others.
func (j *generatedJoin) formatClauses(relations relationSet, conditions []joinPart) string {
	text, clauses := " FROM (SELECT) origin", map[int][]string{}
	for _, condition := range conditions {
		if position := j.findClause(condition); relations.includes(condition.reads) {
			clauses[position] = append(clauses[position], condition.text)
		}
	}
	for position, relation := range j.relations {
		kind, on := "LEFT JOIN", relation.on
		if on == "" {
			kind, on = "JOIN", joinConditions(clauses[position])
		}
		if relations.includes(1 << position) {
			text += fmt.Sprintf(" %s %s r%d (id, a, b) ON %s", kind, relation.text, position, on)
		}
	}
	return text + " WHERE " + joinConditions(clauses[-1])
}

// getOperand returns the relations that are joined as one with that at position: a left join is one operand unless it contains a call.
func (j *generatedJoin) getOperand(position int) relationSet {
	prefix := relationSet(2)<<position - 1
	if j.relations[position].on == "" || slices.ContainsFunc(j.relations[:position+1], func(part joinPart) bool { return part.arguments != "" }) ||
		slices.ContainsFunc(j.conditions, func(part joinPart) bool {
			return part.arguments != "" && j.findClause(part) >= 0 && prefix.includes(part.reads)
		}) {
		return 1 << position
	}
	return prefix
}

// findJoined returns start with those of candidates that are joined to it, other than through excluded.
func (j *generatedJoin) findJoined(start, candidates, excluded relationSet) relationSet {
	for range j.relations {
		for position, part := range slices.Concat(j.relations, j.conditions) {
			if position < len(j.relations) {
				part.reads |= j.getOperand(position)
			}
			if part.arguments == "" && part.reads&start != 0 && part.reads&excluded == 0 {
				start |= part.reads & candidates
			}
		}
	}
	return start
}

// formatExpectedCalls returns a query for the calls that are made for the rows that satisfy filter, which may read r0. hasFirst is false if r0
// is joined after one of the calls, so that filter does not apply.
func (j *generatedJoin) formatExpectedCalls(filter string) (text string, hasFirst bool) {
	text, hasFirst = "SELECT 0, 0 WHERE false", true
	conditions := slices.DeleteFunc(slices.Clone(j.conditions), func(part joinPart) bool { return part.arguments != "" })
	addCalls := func(call joinPart, joined, identity relationSet) {
		keys := call.arguments
		for position := range j.relations {
			if (joined & identity).includes(1 << position) {
				keys += fmt.Sprintf(", r%d.id", position)
			}
		}
		hasFirst = hasFirst && joined.includes(1)
		text += fmt.Sprintf(" UNION ALL SELECT site, argument FROM (SELECT DISTINCT %s%s AND %s) s (site, argument)", keys, j.formatClauses(joined, conditions), filter)
	}
	addCondition := func(joined relationSet) {
		for _, condition := range j.conditions {
			if !slices.Contains(conditions, condition) && joined.includes(condition.reads) {
				addCalls(condition, joined, condition.reads<<1-1)
				conditions = append(conditions, condition)
			}
		}
	}
	all := relationSet(1)<<len(j.relations) - 1
	var joined, calls relationSet
	for position, relation := range j.relations {
		if relation.arguments != "" {
			calls |= 1 << position
		}
	}
	for position, call := range j.relations {
		if earlier := relationSet(1)<<position - 1; call.arguments != "" {
			inputs := j.findJoined(joined|call.reads, earlier, all&^earlier&^joined)
			joined = all &^ j.findJoined(calls, all&^inputs, 0)
			addCondition(joined)
			if link, _, isInOnClause := strings.Cut(call.on, onCallSeparator); isInOnClause {
				whereConditions := conditions
				conditions = slices.DeleteFunc(slices.Clone(conditions), func(part joinPart) bool { return part.reads.includes(1 << position) })
				j.relations[position].on, conditions = "", append(conditions, joinPart{text: link})
				addCalls(call, joined|1<<position, earlier|1<<position)
				j.relations[position], conditions = call, whereConditions
			} else {
				addCalls(call, joined, earlier)
			}
			joined, calls = joined|1<<position, calls&^(1<<position)
		}
	}
	addCondition(all)
	return removeWrites(text), hasFirst
}

func removeWrites(text string) string { return strings.ReplaceAll(text, "write_", "pure_") }

// drawStatement returns a statement over j, and queries for the calls that it must and may make.
func (j *generatedJoin) drawStatement() (text, requiredCalls, allowedCalls string) {
	clauses := j.formatClauses(1<<len(j.relations)-1, j.conditions)
	calls, hasFirst := j.formatExpectedCalls("true")
	if hasFirst && j.isOneIn(3) {
		key, limit := j.choose("r0.id", "r0.b", "-r0.id"), j.drawInteger(1, 4)
		query := "SELECT " + key + clauses + " ORDER BY 1"
		if j.isOneIn(3) { // An index gives only the first key.
			key = "r0.b * 100 - r0.id"
			query = "SELECT " + key + clauses + " ORDER BY r0.b, r0.id DESC"
		}
		last := fmt.Sprintf("(%s LIMIT 1 OFFSET %d)", query, limit-1)
		requiredCalls, _ = j.formatExpectedCalls("(" + key + " < " + last + ") IS NOT FALSE")
		allowedCalls, _ = j.formatExpectedCalls("(" + key + " <= " + last + ") IS NOT FALSE")
		return fmt.Sprintf("%s LIMIT %d", query, limit), requiredCalls, allowedCalls
	}
	if j.isOneIn(6) {
		calls += " UNION ALL " + calls
		return "SELECT (SELECT count(*)" + clauses + " AND n <> 2) FROM generate_series(1, 3) n", calls, calls
	}
	column := j.drawColumn(j.drawInteger(0, len(j.relations)-1)).text
	return j.choose("SELECT *"+clauses, "SELECT "+column+clauses+" ORDER BY 1", "SELECT count(*)"+clauses,
		"INSERT INTO results SELECT "+column+clauses+" RETURNING value", "WITH w AS (SELECT "+column+clauses+") TABLE w UNION ALL TABLE w",
		"UPDATE t2 SET a = 0"+clauses), calls, calls
}

// subtractRows returns rows without one occurrence of each of removed.
func subtractRows(rows, removed []string) (remaining []string) {
	counts := map[string]int{}
	for _, row := range removed {
		counts[row]++
	}
	for _, row := range rows {
		if counts[row]--; counts[row] < 0 {
			remaining = append(remaining, row)
		}
	}
	return remaining
}

func checkJoinCalls(t *rapid.T, reference, c transactor) {
	text, requiredCalls, allowedCalls := drawJoin(t).drawStatement()
	var expected, actual, calls, plan outcome
	reference.runAndRollBack(func(run func(string) outcome) { expected = run(removeWrites(text)) })
	c.runAndRollBack(func(run func(string) outcome) {
		plan, actual, calls = run("EXPLAIN "+text), run(text), run("SELECT site, argument FROM calls")
	})
	t.Logf("%s\n%s", text, strings.Join(plan.rows, "\n"))
	required, allowed := reference.run(requiredCalls), reference.run(allowedCalls)
	for _, result := range []outcome{expected, actual, calls, required, allowed} {
		require.Nil(t, result.err)
	}
	require.Equal(t, expected.format(text), actual.format(text))
	require.Empty(t, subtractRows(required.rows, calls.rows), "missing calls")
	require.Empty(t, subtractRows(calls.rows, allowed.rows), "surplus calls")
}

func TestGeneratedJoinCallsMatchPostgres(t *testing.T) {
	checkEachSeed(t, func(t *testing.T, seed uint64) func(*rapid.T) {
		reference, c := connectPostgresPair(t), newClient(t, sql.Options{})
		loadCallSchema(t, seed, reference, c)
		return func(t *rapid.T) { checkJoinCalls(t, reference, c) }
	})
}

// The reference here is the engine's plan for statements without side effects.
func TestGeneratedJoinCallsKeepGuarantees(t *testing.T) {
	checkEachSeed(t, func(t *testing.T, seed uint64) func(*rapid.T) {
		c := newClient(t, sql.Options{})
		loadCallSchema(t, seed, c)
		return func(t *rapid.T) { checkJoinCalls(t, c, c) }
	})
}
