package bind

import (
	"cmp"
	"context"
	"slices"
	"unicode/utf8"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/rewrite"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Host gives a binder the state of its session, and the implementations of functions.
type Host interface {
	table.Host
	rewrite.ConstantEvaluator
	// NewLiteralEnvironment returns the environment in which to convert literals, and the record of its use.
	NewLiteralEnvironment(names *Namespace, isStored bool) (builtin.Session, *LiteralUsage)
	// ListAddedLabels returns the members that the transaction has added to enum, if that is committed.
	ListAddedLabels(enum *types.Type) []types.EnumMember
	// GetTemporarySchema returns the name of the session's temporary schema, or "".
	GetTemporarySchema() string
	// ParseStoredText is parser.Parse until ctx, which may be nil, ends.
	ParseStoredText(ctx context.Context, text string) ([]parser.Statement, error)
	// FindSystemFunctions returns the overloads of name that are neither built in nor user-defined.
	FindSystemFunctions(schema, name string) []*builtin.Function
	// GetRoutine returns the function that calls definition, after checking the domains of checkedTypes for its arguments. An entry
	// can be the row type of an argument that is declared as record.
	GetRoutine(names *Namespace, definition *catalog.Function, checkedTypes []*types.Type) *builtin.Function
}

// LiteralUsage is what the conversion of a literal has used.
type LiteralUsage struct {
	DependsOnSession bool
	// Dependencies holds the catalog objects of the names that it has looked up.
	Dependencies []kv.ObjectID
}

// Binder holds the state of the binding of one statement. Callers set its exported fields before they bind.
type Binder struct {
	tree.Statement
	tree.Budget
	host      Host
	Rewriter  rewrite.Rewriter
	Namespace *Namespace
	// relationAccess is that of the current role, or of the owner of the view that is being bound.
	relationAccess *catalog.Access
	// Text is the client's statement, for error positions. It is empty in any other statement.
	Text string
	// IsRoutineCursor is set for the query of a PL/pgSQL loop or cursor, whose literals keep the time zone of its start.
	IsRoutineCursor bool
	// InfersParameters is set in a client's statement, and variables in that of a routine.
	InfersParameters bool
	Variables        plpgsql.Scope
	// PinsLiterals replaces, in the syntax tree, each literal whose value depends on the session by one that does not.
	PinsLiterals bool
	// Stored is the text from the catalog that is being bound, if any.
	Stored *catalog.Expression
	// Bindings, unless it is nil, receives the meaning of each name.
	Bindings *catalog.Bindings
	// IsInspecting is set if stored text is compiled only for its bindings. It may use the temporary tables of another session.
	IsInspecting bool
	// ComparedCatalog is set if stored text is bound for its digest, to the catalog after the schema change. Every default is then a
	// node of tree.DefaultKind.
	ComparedCatalog *catalog.Catalog
	// Template is set if literals become parameters.
	Template *Template
	// LiteralRows, if not nil, replaces the VALUES list of the statement, which is an INSERT.
	LiteralRows *parser.LiteralRows

	// storedWithResults is the latest value of Stored that belongs to an index or a generated column.
	storedWithResults *catalog.Expression
	// isInferringArbiters is set while indexes are bound only to compare them with the target of ON CONFLICT.
	isInferringArbiters bool
	// slotColumns maps the slots of the tables that bindings reports to their columns.
	slotColumns map[int]catalog.ColumnUse
	// projectedFields holds the columns of the projections that are bound so far.
	projectedFields map[projectionKey][]projectedField
	// projections holds the subqueries that stand for tables in stored text. See catalog.ProjectionAlias.
	projections map[*tree.TableSource]*ast.RangeSubselect
	// viewLeaves holds the view that each subquery stands for, if ComparedCatalog is set.
	viewLeaves map[*tree.FromNode]*catalog.View
	// quotedLiterals holds the syntax of the quoted constants of a definition. The ID of such a constant is its index plus 1.
	quotedLiterals []*ast.String
	conversions    conversionLog
	// parentLevels holds the level around each correlated query.
	parentLevels                 map[*tree.Query]*scopeLevel
	relationCount, identityCount int
	tableSources                 []*tree.TableSource
	activeViews                  []*catalog.View
	// mergeActionName is set while the RETURNING list of the MERGE at mergeLevel is bound.
	mergeActionName *tree.Expression
	mergeLevel      *scopeLevel
	// earlierTargets holds the targets of the data changes that are completely bound.
	earlierTargets []*catalog.Table
}

// NewBinder returns a binder that resolves names in names.
func NewBinder(host Host, names *Namespace) Binder {
	return Binder{host: host, Rewriter: rewrite.NewRewriter(host.GetSwitches(), host), Namespace: names, relationAccess: names.Access}
}

// BindRoot binds a whole SELECT, INSERT, UPDATE, DELETE or MERGE.
func (b *Binder) BindRoot(node *ast.Node) *tree.Query { return b.newRootScope().bindStatement(node) }

// checkAt is RaiseIfError for an error that refers to a byte offset in the statement.
func (b *Binder) checkAt(location int32, err error) {
	if err != nil {
		panic(b.newFailureAt(location, sqlerr.Convert(err)))
	}
}

func (b *Binder) newFailureAt(location int32, err *sqlerr.Error) failure.Failure {
	if location >= 0 && int(location) < len(b.Text) && len(b.activeViews) == 0 {
		err = err.WithPosition(utf8.RuneCountInString(b.Text[:location]) + 1)
	}
	return failure.Failure{Err: err}
}

func (b *Binder) addDependency(object catalog.Object) {
	if index, ok := object.(*catalog.Index); ok {
		object = index.Table
	}
	if object == nil || object.GetHeader().OID < catalog.FirstUserOID {
		return
	}
	b.Dependencies = collect.AppendMissing(b.Dependencies, object.GetHeader().GetObjectID())
}

// addNamedDependency is addDependency for the result of a lookup by name. schema is the qualifier of that name, or empty.
func (b *Binder) addNamedDependency(schema string, object catalog.Object) {
	b.addDependency(object)
	b.Dependencies = collect.AppendMissing(b.Dependencies, b.Namespace.ListNamesOf(schema, object)...)
}

// requirePrivilege makes the program fail when it starts, unless access has one of privileges on object. As in
// PostgreSQL, the statement can still be described, and stored in a view or routine.
func (b *Binder) requirePrivilege(access *catalog.Access, object catalog.Object, privileges catalog.Privileges) {
	if access == nil || access.Role.OID == catalog.BootstrapRoleOID {
		return
	}
	if b.Denial == nil {
		b.Denial = sqlerr.Convert(cmp.Or(access.Check(object, privileges), access.CheckRowSecurity(object)))
	}
	for _, id := range append(slices.Clip(access.Dependencies), kv.ObjectID(object.GetHeader().Schema)) {
		if !slices.Contains(b.Dependencies, id) {
			b.Dependencies = append(b.Dependencies, id)
		}
	}
}

// Limits on one statement.
const (
	maxRelations  = 1000
	maxColumns    = 1664
	maxParameters = 65535
)
