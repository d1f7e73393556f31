package rewrite

import "spate/internal/sql/tree"

// findSemiJoins marks the IN and EXISTS subqueries of statement that either side can drive.
func findSemiJoins(statement *tree.Statement) {
	for _, s := range statement.Subqueries {
		if s.Operands != nil {
			s.SemiJoin = &tree.SemiJoin{Operands: s.Operands, Results: s.Results, Inner: s.Query}
		}
	}
	for _, q := range statement.Queries {
		for index, conjunct := range q.From.Conditions {
			q.From.Conditions[index] = allowProbes(conjunct)
		}
	}
	for _, s := range statement.Subqueries {
		if s.Form == tree.ExistsForm {
			s.SemiJoin = decorrelateQuery(s.Query)
		}
	}
}

// allowProbes returns a conjunct of WHERE, in which NULL equals false. If it is an IN over one table, each outer row may probe that.
func allowProbes(conjunct *tree.Expression) *tree.Expression {
	join := conjunct.GetSemiJoin()
	if join == nil || !join.Inner.IsSimple() || conjunct.IsVolatile() || len(join.Inner.Level.OuterInputs) > 0 {
		return conjunct
	}
	if source, _ := join.Inner.From.GetOnlyTable(); source == nil {
		return conjunct
	}
	result := *conjunct
	result.AllowsProbes, join.AllowsProbes = true, true
	return &result
}

// decorrelateQuery returns EXISTS (q) as a semi-join, or nil unless q reads the outer row only in equalities.
func decorrelateQuery(q *tree.Query) *tree.SemiJoin {
	if !q.IsSimple() || q.From.Kind != tree.InnerJoin {
		return nil
	}
	items, conditions := q.From.Flatten()
	equalities, local, others := tree.SplitCorrelation(conditions, q.From.Provides)
	from := tree.NewJoin(tree.InnerJoin, local, items...)
	if len(equalities) == 0 || len(others) > 0 || len(from.GetRequires()) > 0 {
		return nil
	}
	join := &tree.SemiJoin{Inner: &tree.Query{Level: &tree.QueryLevel{}, From: from}}
	for _, equality := range equalities {
		join.Operands, join.Results = append(join.Operands, equality.Value), append(join.Results, equality.Operand)
		join.Inner.Columns = append(join.Inner.Columns, tree.Column{Value: equality.Operand})
	}
	return join
}
