package query

import (
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// setArm is one side of a set operation, with the assignments of its columns to the result's slots.
type setArm struct {
	query       *query
	assignments []assignment
}

// planArm applies the volatile conjuncts of request.
func (c *compiler) planArm(arm setArm, request planRequest) *plan {
	input := c.planAssignedQuery(arm.query, arm.assignments, getAssignedSlots(arm.assignments), request)
	return c.planRemainingFilter(input, filterItems(request.conjuncts, (*expression).isVolatile))
}

// bindSetColumns gives q the columns of the set operation statement over left and right.
func (s *scope) bindSetColumns(q *query, statement *ast.SelectStmt, left, right *query) (slots slotSet, leftArm, rightArm setArm) {
	name := strings.TrimPrefix(statement.Op.String(), "SETOP_")
	switch {
	case len(statement.LockingClause) > 0 || left.locks != nil || right.locks != nil:
		panic(newFailure(sqlerr.FeatureNotSupported, "FOR UPDATE is not allowed with UNION/INTERSECT/EXCEPT"))
	case len(left.columns) != len(right.columns):
		panic(newFailure(sqlerr.SyntaxError, "each %s query must have the same number of columns", name))
	}
	fields := make([]types.Field, len(left.columns))
	for index := range fields {
		values, common := s.coerceToCommonType(name, []*expression{left.columns[index].value, right.columns[index].value})
		fields[index] = types.Field{Name: left.columns[index].name, Type: common}
		if !statement.All || statement.Op != ast.SetOperation_SETOP_UNION {
			s.requireOrdered(values[0], "equality")
		}
	}
	q.columns, slots = s.newSlotColumns(fields)
	return slots, setArm{left, s.assignColumns(left, q.columns)}, setArm{right, s.assignColumns(right, q.columns)}
}

func (s *scope) bindSetOperation(q *query, statement *ast.SelectStmt, left, right *query) {
	slots, leftArm, rightArm := s.bindSetColumns(q, statement, left, right)
	keys := getValues(q.columns)
	q.from = &fromNode{provides: slots, requires: q.level.outerInputs, rowEstimate: subqueryRows, hasSideEffects: left.hasSideEffects || right.hasSideEffects}
	q.from.planLeaf = func(request planRequest) *plan {
		volatile, others := partitionItems(request.conjuncts, (*expression).isVolatile)
		if statement.Op != ast.SetOperation_SETOP_UNION || !statement.All {
			volatile, request.conjuncts = nil, others
		}
		var result *plan
		if statement.Op == ast.SetOperation_SETOP_UNION {
			result = s.planAppend(slots, s.planArm(leftArm, request), s.planArm(rightArm, request))
		} else {
			request.demand = nil
			result = s.planSetDifference(s.planArm(leftArm, request), s.planArm(rightArm, request), keys, statement)
		}
		if !statement.All {
			result = s.planDistinct(result, keys)
		}
		result.applied = volatile
		return result
	}
}

func (s *scope) bindSetOrder(q *query, statement *ast.SelectStmt) {
	s.relations = []*relation{{columns: q.columns}}
	q.order = s.inClause("ORDER BY of a set operation", 0).bindOrder(q, statement.SortClause)
	for _, key := range q.order {
		if key.value.kind != slotKind {
			panic(compileFailure{sqlerr.New(sqlerr.FeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause").
				WithDetail("Only result column names can be used, not expressions or functions.")})
		}
	}
	s.relations = nil
}

func (c *compiler) planAppend(slots slotSet, inputs ...*plan) *plan {
	return newPlan("Append", slots, func(next step) step {
		runs := mapItems(inputs, func(input *plan) step { return c.build(input, next) })
		return func(f *frame) (err error) {
			for index := 0; err == nil && index < len(runs); index++ {
				err = runs[index](f)
			}
			return err
		}
	}, inputs...)
}

type keyCounts struct {
	keyTable
	counts []int
}

func (k *keyCounts) reset(f *frame) {
	k.keyTable.reset(f)
	k.counts = recycleBuffer(k.counts)
}

// planSetDifference runs INTERSECT or EXCEPT. It leaves duplicates for the caller to remove.
func (c *compiler) planSetDifference(left, right *plan, keys []*expression, statement *ast.SelectStmt) *plan {
	isIntersect, isAll, label := statement.Op == ast.SetOperation_SETOP_INTERSECT, statement.All, "HashSetOp Except"
	if isIntersect {
		label = "HashSetOp Intersect"
	}
	return newPlan(label, getInputs(keys...), func(next step) step {
		key, evaluators := newState[keyCounts](c), getEvaluators(keys)
		runRight := c.build(right, func(f *frame) error {
			state := key.get(f)
			if _, err := state.evaluateKey(f, evaluators); err != nil {
				return err
			}
			number, isNew, err := state.add(f)
			if isNew {
				state.counts = append(state.counts, 0)
			}
			state.counts[number]++
			return err
		})
		runLeft := c.build(left, func(f *frame) error {
			state := key.get(f)
			if _, err := state.evaluateKey(f, evaluators); err != nil {
				return err
			}
			number, isMatched := state.find()
			if isMatched = isMatched && state.counts[number] > 0; isMatched && isAll {
				state.counts[number]--
			}
			if isMatched == isIntersect {
				return next(f)
			}
			return nil
		})
		return func(f *frame) error {
			key.get(f).reset(f)
			if err := runRight(f); err != nil {
				return err
			}
			return runLeft(f)
		}
	}, left, right)
}
