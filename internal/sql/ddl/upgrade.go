package ddl

import (
	"errors"
	"hash/maphash"
	"log/slog"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/kv/keys"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// upgradeTask recomputes one index, one check or the generated columns of a table, whose stored results an earlier catalog
// version may have computed differently, or it runs reviewObjects.
type upgradeTask struct {
	owner  catalog.Object
	object types.OID
	run    func(c *change, state *upgradeState) error
}

// upgradeState is what the earlier transactions of one upgradeTask have found.
type upgradeState struct {
	// rowFailureCount counts the attempts that the stored rows made fail.
	rowFailureCount int
	// cannotEvaluate is set if an attempt failed for good without the fault of a row, as when a function needs a setting of the
	// application's sessions. The stored results are then kept.
	cannotEvaluate bool
	// resourceFailureCount counts the attempts that the SQL engine ended for lack of memory, or with an internal error.
	resourceFailureCount int
	// needsSession is set after errNeedsSession.
	needsSession bool
	// remaining holds the primary keys of the rows whose generated columns are not recomputed yet.
	remaining keys.Span
	// batchRowCount bounds the rows of one transaction.
	batchRowCount int
}

// UpgradeHost is a Host without a session.
type UpgradeHost interface {
	Host
	SetSearchPath(path catalog.SearchPath)
}

// errNeedsSession undoes the rebuild of an index on a routine if it has changed the entries. The routine, although declared immutable,
// may depend on the application's session, so either the stored entries or the rebuilt ones can be wrong.
var errNeedsSession = errors.New("the rebuilt entries of the index differ from the stored ones")

// Upgrader runs the upgrade on one node. The zero value is ready.
type Upgrader struct {
	// object identifies the task that state belongs to.
	object types.OID
	state  upgradeState
}

type needsUpgradeKey struct{}

// NeedsUpgrade reports whether an Upgrader must run before any statement that uses schema.
func NeedsUpgrade(schema *catalog.Catalog) bool {
	needsUpgrade, _ := catalog.Memoize(schema, needsUpgradeKey{}, func() (bool, error) { return findUpgradeTask(schema) != nil, nil })
	return needsUpgrade
}

// Run runs every upgradeTask, in transactions of its own. Several nodes may do so at once. It deletes no row. After an error, which
// is temporary, another call continues.
func (u *Upgrader) Run(runTransaction func(step func(UpgradeHost) error) error) error {
	for {
		var task *upgradeTask
		var next upgradeState
		err := runTransaction(func(host UpgradeHost) error {
			return runChange(host, clusterScope, func(c *change) error {
				if task = findUpgradeTask(c.schema); task == nil {
					return nil
				}
				if u.object != task.object {
					*u = Upgrader{task.object, upgradeState{batchRowCount: backfillRowCount}}
					if owner, isTable := task.owner.(*catalog.Table); isTable {
						u.state.remaining = table.GetSpan(owner.Primary)
					}
				}
				next, c.isUpgrade = u.state, true
				host.SetSearchPath(getUpgradePath(c.schema, task.owner))
				return task.run(c, &next)
			})
		})
		switch {
		case task == nil:
			return err
		case err == nil:
			u.state = next
		case !u.state.recordFailure(task.owner, err):
			return err
		}
	}
}

// recordFailure reports whether it has changed s for another attempt, which may avoid err.
func (s *upgradeState) recordFailure(owner catalog.Object, err error) bool {
	const maxRowFailureCount, maxResourceFailureCount = 2, 2
	code := sqlerr.Convert(err).Code
	failure, isSQLError := errors.AsType[*sqlerr.Error](err)
	isRaised := isSQLError && failure.Routine == sqlerr.RaiseRoutine
	mayRecur := isSQLError && (code[:2] == "53" || code[:2] == "XX")
	hasTemporaryCode := code == sqlerr.LockNotAvailable || slices.Contains([]sqlerr.Code{"08", "40", "53", "57", "58", "XX"}, code[:2])
	switch {
	case errors.Is(err, errNeedsSession):
		s.needsSession = true
	case s.cannotEvaluate || hasTemporaryCode && !isRaised && !mayRecur:
		return false
	case mayRecur && s.resourceFailureCount < maxResourceFailureCount:
		s.resourceFailureCount++
	case s.rowFailureCount < maxRowFailureCount && reportRowViolation(err):
		s.rowFailureCount++
	case code == sqlerr.ProgramLimitExceeded && s.batchRowCount > 1:
		s.batchRowCount = max(s.batchRowCount/16, 1)
	default:
		slog.Error("the upgrade cannot evaluate an expression of a table: its checks and generated values are kept, and an index on it "+
			"may become invalid; update the rows, or create the index again, from the application's session", owner.GetKind(), owner.GetHeader().Name, "error", err)
		s.cannotEvaluate = true
	}
	return true
}

// reportRowViolation logs err and returns true if it is a data exception, a constraint violation or a RAISE.
func reportRowViolation(err error) bool {
	failure := sqlerr.Convert(err)
	isViolation := slices.Contains([]sqlerr.Code{"22", "23", "P0"}, failure.Code[:2])
	if isViolation {
		slog.Warn("a stored row violates its schema after the upgrade, and is kept", "error", failure.Message)
	}
	return isViolation
}

// getUpgradePath stands in for the search path of the application, with which the bodies of its functions resolve names.
func getUpgradePath(schema *catalog.Catalog, owner catalog.Object) catalog.SearchPath {
	path := catalog.SearchPath{schema.GetSchemaName(owner.GetHeader().Schema), "public"}
	for _, other := range catalog.List[*catalog.Schema](schema) {
		if other.Session == nil && !isSystemSchema(other.OID) && catalog.GetOwner(other) == catalog.GetOwner(owner) {
			path = append(path, other.Name)
		}
	}
	return path
}

// checkFunctionNames fails if expression can reach a call whose function depends on the order of getUpgradePath.
func checkFunctionNames(schema *catalog.Catalog, owner *catalog.Table, expression *catalog.Expression) error {
	schemaNames := slices.Compact(slices.Sorted(slices.Values(getUpgradePath(schema, owner))))
	for _, source := range schema.ListReachable(expression.Text) {
		function, isFunction := source.(*catalog.Function)
		if !isFunction || function.SearchPath != nil || function.StandardBody != nil {
			continue // The caller's search path does not affect source.
		}
		identifiers, _ := parser.ListIdentifiers(function.Body)
		for _, identifier := range identifiers {
			if !identifier.IsCall || identifier.IsQualified {
				continue
			}
			candidates := slices.DeleteFunc(slices.Clone(schemaNames), func(schemaName string) bool {
				return len(schema.FindFunctions(catalog.SearchPath{schemaName}.WithTrustedRoles(catalog.GetOwner(owner), catalog.GetOwner(function)), "", identifier.Name)) == 0
			})
			if len(candidates) > 1 {
				return sqlerr.New(sqlerr.AmbiguousFunction, `function "%s" calls "%s", which exists in the schemas %q`, function.Name, identifier.Name, candidates)
			}
		}
	}
	return nil
}

// findUpgradeTask returns the next task, or nil. Indexes come first after the review, because an update of a row needs them. A task depends only on
// its own object, so that no other database or later schema change starts the upgrade again.
func findUpgradeTask(schema *catalog.Catalog) *upgradeTask {
	if objects := listUnreviewed(schema); len(objects) > 0 {
		return &upgradeTask{objects[0], 0, func(c *change, _ *upgradeState) error { return c.reviewObjects(objects) }}
	}
	isOutdated := func(expression *catalog.Expression) bool { return expression != nil && expression.HasOutdatedResults }
	for _, index := range catalog.List[*catalog.Index](schema) {
		if slices.ContainsFunc(index.ListExpressions(), func(expression *catalog.Expression) bool {
			return expression.HasOutdatedEntries || expression.HasUnverifiedEntries
		}) {
			return &upgradeTask{index.Table, index.OID, func(c *change, state *upgradeState) error {
				return c.editTable(index.Table.OID, func(e *editor) error { return e.upgradeIndex(findIndex(e.table, index.OID), state) })
			}}
		}
	}
	for _, owner := range catalog.List[*catalog.Table](schema) {
		if slices.ContainsFunc(owner.Columns, func(column *catalog.Column) bool { return isOutdated(column.Generated) }) {
			return &upgradeTask{owner, owner.OID, func(c *change, state *upgradeState) error { return c.upgradeGeneratedColumns(owner, state) }}
		}
		for position, check := range owner.Checks {
			if isOutdated(&check.Expression) {
				return &upgradeTask{owner, check.OID, func(c *change, state *upgradeState) error {
					return c.editTable(owner.OID, func(e *editor) error { return e.upgradeCheck(e.table.Checks[position], state) })
				}}
			}
		}
	}
	for _, domain := range catalog.List[*catalog.Domain](schema) {
		for position, check := range domain.Checks {
			if isOutdated(&check.Expression) {
				return &upgradeTask{domain, check.OID, func(c *change, state *upgradeState) error { return c.upgradeDomainCheck(domain, position, state) }}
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

// upgradeIndex rebuilds index, and tolerates duplicates after one row failure. An index that it cannot
// rebuild keeps its entries and becomes invalid.
func (e *editor) upgradeIndex(index *catalog.Index, state *upgradeState) error {
	isOutdated := false
	for _, expression := range index.ListExpressions() {
		isOutdated = isOutdated || expression.HasOutdatedEntries
		expression.MarkUpgraded()
	}
	if state.cannotEvaluate && !isOutdated {
		return nil
	}
	if state.cannotEvaluate || state.rowFailureCount > 1 {
		e.invalidateIndex(index)
		return nil
	}
	for _, key := range index.Keys {
		if key.Expression == nil {
			continue
		}
		// Lookups encode their keys in the type of the expression, which differs from version 2 for some uses of NULLIF.
		compiled, err := e.host.CompileStoredExpression(e.schema, e.table, key.Expression, nil)
		if err != nil {
			return err
		}
		if keyType := compiled.GetType(); !keyType.Is(key.Type) && !keyType.Is(types.Unknown) {
			key.Type = keyType
		}
	}
	if state.needsSession {
		e.invalidateIndex(index)
		return nil
	}
	if !mayDependOnSession(e.schema, index) {
		return e.rebuildIndex(index, state)
	}
	seed := maphash.MakeSeed()
	storedHash, err := table.HashEntries(e.host, index, seed)
	if err != nil {
		return err
	}
	if err := e.rebuildIndex(index, state); err != nil {
		return err
	}
	rebuiltHash, err := table.HashEntries(e.host, index, seed)
	if err == nil && rebuiltHash != storedHash {
		return errNeedsSession
	}
	return err
}

func (e *editor) invalidateIndex(index *catalog.Index) {
	slog.Error("the upgrade cannot rebuild an index, and marks it invalid; drop it and create it again from the application's session",
		"schema", e.schema.GetSchemaName(e.table.Schema), "index", index.Name)
	index.WriteOnly = true
}

func (e *editor) rebuildIndex(index *catalog.Index, state *upgradeState) error {
	for _, expression := range index.ListExpressions() {
		if err := checkFunctionNames(e.schema, e.table, expression); err != nil {
			return err
		}
	}
	if state.rowFailureCount == 1 && index.Unique {
		index.Unique, index.RejectsNewDuplicates = false, true
	}
	return e.refillIndex(index)
}

// upgradeDomainCheck is upgradeCheck for the check at position in domain.
func (c *change) upgradeDomainCheck(domain *catalog.Domain, position int, state *upgradeState) error {
	isNotValid := domain.Checks[position].NotValid || state.rowFailureCount > 0
	if !isNotValid && !state.cannotEvaluate {
		validated := *domain
		validated.NotNullName, validated.Checks = "", domain.Checks[position:position+1]
		if err := c.validateDomainUsers(&validated); err != nil {
			return err
		}
	}
	return updateObject(c, domain.OID, func(stored *catalog.Domain) error {
		stored.Checks[position].Expression.MarkUpgraded()
		stored.Checks[position].NotValid = isNotValid
		return nil
	})
}

func (e *editor) upgradeCheck(check *catalog.Check, state *upgradeState) error {
	check.Expression.MarkUpgraded()
	check.NotValid = check.NotValid || state.rowFailureCount > 0
	if state.cannotEvaluate {
		return nil
	}
	return e.validateCheck(check)
}

// upgradeGeneratedColumns recomputes one batch of rows, or ends the task if none remain. A row whose new values violate a
// constraint keeps its old ones.
func (c *change) upgradeGeneratedColumns(owner *catalog.Table, state *upgradeState) error {
	if state.cannotEvaluate || state.remaining.IsEmpty() {
		return c.editTable(owner.OID, func(e *editor) error {
			for _, column := range e.table.Columns {
				if column.Generated != nil {
					if column.Generated.HasOutdatedResults && !state.cannotEvaluate {
						slog.Warn("the upgrade has computed a generated column again", "schema", c.schema.GetSchemaName(owner.Schema), "table", owner.Name, "column", column.Name)
					}
					column.Generated.MarkUpgraded()
				}
			}
			return nil
		})
	}
	for _, column := range owner.Columns {
		if column.Generated != nil && column.Generated.HasOutdatedResults {
			if err := checkFunctionNames(c.schema, owner, column.Generated); err != nil {
				return err
			}
		}
	}
	writer, err := table.GetWriter(c.host, c.schema, owner)
	if err != nil {
		return err
	}
	return runMaintenance(c.host, owner, func() (err error) {
		state.remaining, err = table.RecomputeRows(c.host, writer, state.remaining, state.batchRowCount, reportRowViolation)
		return err
	})
}
