package ddl

import (
	"log/slog"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// upgradeTask recomputes one index, one check or the generated columns of a table, whose stored results follow the
// ASCII case mappings of catalog version 1.
type upgradeTask struct {
	table, object types.OID
	// run receives the number of its earlier attempts that the stored rows made fail.
	run func(e *editor, failureCount int) error
}

type needsUpgradeKey struct{}

// NeedsUpgrade reports whether Upgrade must run before any statement that uses schema.
func NeedsUpgrade(schema *catalog.Catalog) bool {
	needsUpgrade, _ := catalog.Memoize(schema, needsUpgradeKey{}, func() (bool, error) { return findUpgradeTask(schema) != nil, nil })
	return needsUpgrade
}

// Upgrade runs every upgradeTask in a transaction of its own. Several nodes may call it at once. It deletes no row.
func Upgrade(runTransaction func(step func(Host) error) error) error {
	const maxFailureCount = 2
	failureCounts := map[types.OID]int{}
	for {
		var task *upgradeTask
		err := runTransaction(func(host Host) error {
			return runChange(host, true, func(c *change) error {
				task = findUpgradeTask(c.schema)
				if task == nil {
					return nil
				}
				return c.editTable(task.table, func(e *editor) error { return task.run(e, failureCounts[task.object]) })
			})
		})
		switch {
		case task == nil:
			return err
		case isCausedByRow(err) && failureCounts[task.object] < maxFailureCount:
			logViolation(err)
			failureCounts[task.object]++
		case err != nil:
			return err
		}
	}
}

// isCausedByRow reports whether err follows from the stored values, so that a retry would fail too.
func isCausedByRow(err error) bool {
	return err != nil && !slices.Contains([]sqlerr.Code{"08", "40", "53", "55", "57", "58", "XX"}, sqlerr.Convert(err).Code[:2])
}

func logViolation(err error) {
	slog.Warn("a stored row violates its schema under Unicode case mapping, and is kept", "error", sqlerr.Convert(err).Message)
}

// findUpgradeTask returns the next task, or nil. Indexes come first, because an update of a row needs them.
func findUpgradeTask(schema *catalog.Catalog) *upgradeTask {
	isOutdated := func(expression *catalog.Expression) bool {
		return expression != nil && expression.HasASCIIResults && dependsOnCollation(schema, expression)
	}
	for _, index := range catalog.List[*catalog.Index](schema) {
		if slices.ContainsFunc(index.ListExpressions(), isOutdated) {
			return &upgradeTask{index.Table.OID, index.OID, func(e *editor, failureCount int) error {
				return e.upgradeIndex(findIndex(e.table, index.OID), failureCount)
			}}
		}
	}
	for _, owner := range catalog.List[*catalog.Table](schema) {
		if slices.ContainsFunc(owner.Columns, func(column *catalog.Column) bool { return isOutdated(column.Generated) }) {
			return &upgradeTask{owner.OID, owner.OID, func(e *editor, _ int) error { return e.upgradeGeneratedColumns() }}
		}
		for position, check := range owner.Checks {
			if isOutdated(&check.Expression) {
				return &upgradeTask{owner.OID, check.OID, func(e *editor, failureCount int) error {
					edited := e.table.Checks[position]
					edited.Expression.HasASCIIResults = false
					edited.NotValid = edited.NotValid || failureCount > 0
					return e.validateCheck(edited)
				}}
			}
		}
	}
	return nil
}

// dependsOnCollation assumes that every stored function does.
func dependsOnCollation(schema *catalog.Catalog, expression *catalog.Expression) bool {
	node, err := parser.ParseExpression(expression.Text)
	if err != nil {
		return false // Every use of the expression reports the error.
	}
	isDependent := slices.ContainsFunc(expression.Dependencies, func(oid types.OID) bool {
		_, isFunction := schema.GetObject(oid).(*catalog.Function)
		return isFunction
	})
	_ = visitTree(node, func(message proto.Message) error {
		switch message := message.(type) {
		case *ast.FuncCall:
			isDependent = isDependent || builtin.DependsOnCollation(getLastName(message.Funcname))
		case *ast.A_Expr:
			isDependent = isDependent || builtin.DependsOnCollation(getLastName(message.Name))
		}
		return nil
	})
	return isDependent
}

// upgradeIndex rebuilds index. After one failure it tolerates duplicates, and after two it leaves the index invalid.
func (e *editor) upgradeIndex(index *catalog.Index, failureCount int) error {
	for _, expression := range index.ListExpressions() {
		expression.HasASCIIResults = false
	}
	if failureCount == 1 && index.Unique {
		index.Unique, index.RejectsNewDuplicates = false, true
	}
	index.WriteOnly = index.WriteOnly || failureCount > 1
	if err := e.dropStorage(index); err != nil {
		return err
	}
	e.table.Indexes = slices.DeleteFunc(e.table.Indexes, func(other *catalog.Index) bool { return other == index })
	return e.addIndex(index)
}

// upgradeGeneratedColumns updates the rows whose generated values differ, without triggers. A row whose new values
// violate a constraint keeps its old ones.
func (e *editor) upgradeGeneratedColumns() error {
	for _, column := range e.table.Columns {
		if column.Generated != nil {
			column.Generated.HasASCIIResults = false
		}
	}
	writer, err := table.GetWriter(e.host, e.schema, e.schema.GetTable(e.table.OID))
	if err != nil {
		return err
	}
	var batch table.Batch
	return e.scanRows(func(values []types.Value) error {
		savepoint := e.host.GetTransaction().CreateSavepoint()
		batch.Start(e.host)
		err := batch.Update(writer, values, slices.Clone(values))
		if err == nil {
			err = batch.Finish()
		}
		if !isCausedByRow(err) {
			return err
		}
		logViolation(err)
		return e.host.GetTransaction().RollbackTo(e.host.GetContext(), savepoint)
	})
}
