package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// PrintDefinition returns the text of definition for a dump. If a restore of that text would fail or mean something else, err says why.
// A regtype constant of citext stays unqualified if citextPath reaches it.
func PrintDefinition(host Host, schema *catalog.Catalog, definition catalog.Definition, citextPath catalog.SearchPath) (text string, err error) {
	expanded := ReplaceAliasedSelections(host, schema, ExpandRowStars(host, schema, definition))
	root, bindings, err := qualifyDefinition(host, schema, expanded, citextPath)
	if err == nil {
		text, err = definition.DeparseTree(root)
	}
	if err != nil {
		if _, _, bindErr := bindText(host, schema, definition); bindErr != nil {
			return definition.Text, nil //nolint:nilerr // Every use of the definition reports that error.
		}
		return definition.Text, newAliasError(err)
	}
	printed := definition
	printed.Expression = new(*definition.Expression)
	printed.Text = text
	if mustBeImmutable(definition) {
		return text, checkImmutable(host, schema, printed)
	}
	if err := cmp.Or(checkCitextJoins(bindings), checkProjectionsReplaced(root, bindings)); err != nil {
		return text, err
	}
	if expanded.Text != definition.Text || strings.Contains(definition.Text, catalog.ProjectionAlias) {
		return text, checkRewrittenText(host, schema, definition, printed)
	}
	return text, nil
}

// CheckCurrentRules fails if a restore refuses text, the result of PrintDefinition, although a release up to 0.5.0 has accepted definition.
func CheckCurrentRules(host Host, schema *catalog.Catalog, definition catalog.Definition, text string) error {
	if definition.BindingVersion != 0 {
		return nil
	}
	printed := definition
	printed.Expression = new(*definition.Expression)
	printed.Text, printed.BindingVersion = text, catalog.CurrentBindingVersion
	switch _, bindings, err := bindText(host, schema, printed); {
	case err != nil:
		if _, _, oldErr := bindText(host, schema, definition); oldErr == nil { // Otherwise every use of the definition reports an error.
			return err
		}
	case bindings.HasCollationMismatch:
		return newCollationMismatchError()
	case mustBeImmutable(definition):
		return checkImmutable(host, schema, printed)
	}
	return nil
}

func newCollationMismatchError() error {
	return sqlerr.New(sqlerr.CollationMismatch, "collation mismatch in a stored definition").WithHint("Choose one collation with a COLLATE clause.")
}

// checkRewrittenText fails unless printed compiles without more primary keys than original, which a restore could add too late.
func checkRewrittenText(host Host, schema *catalog.Catalog, original, printed catalog.Definition) error {
	_, actual, err := bindText(host, schema, printed)
	if err != nil {
		return newAliasError(err)
	}
	if _, expected, err := bindText(host, schema, original); err == nil &&
		slices.ContainsFunc(actual.GroupingKeys, func(key *catalog.Index) bool { return !slices.Contains(expected.GroupingKeys, key) }) {
		return newAliasError(sqlerr.New(sqlerr.GroupingError, "a whole row in it would not be grouped"))
	}
	return nil
}

func newAliasError(cause error) error {
	return sqlerr.New(sqlerr.FeatureNotSupported, "%s", sqlerr.Convert(cause).Message).WithHint("Use distinct column aliases, and x.name in place of (x).name.")
}

func checkImmutable(host Host, schema *catalog.Catalog, printed catalog.Definition) error {
	compiled, err := host.CompileStoredExpression(schema, printed.Table, printed.Expression, printed.Type)
	isMutableRoutine := func(oid types.OID) bool {
		function, isFunction := schema.GetObject(oid).(*catalog.Function)
		return isFunction && function.Volatility != builtin.Immutable
	}
	// As in PostgreSQL, ALTER FUNCTION can make a routine mutable, and immutable again.
	if err == nil && compiled.GetVolatility() != builtin.Immutable && !slices.ContainsFunc(printed.Dependencies, isMutableRoutine) {
		return sqlerr.New(sqlerr.FeatureNotSupported, "its expression is not immutable").WithHint("Create it again with an immutable function.")
	}
	return nil
}

func checkCitextJoins(bindings *catalog.Bindings) error {
	if slices.ContainsFunc(slices.Collect(maps.Values(bindings.Joins)), func(join catalog.Join) bool { return join.ComparesCitext }) {
		return sqlerr.New(sqlerr.FeatureNotSupported, "its USING or NATURAL join on citext would match case in PostgreSQL").WithHint("Write the join with ON.")
	}
	return nil
}

// checkProjectionsReplaced fails if replaceGroupedProjections has not given root the meaning of bindings.
func checkProjectionsReplaced(root *ast.Node, bindings *catalog.Bindings) error {
	if slices.ContainsFunc(listNodes[*ast.RangeSubselect](root), bindings.NeedsRelation) {
		return sqlerr.New(sqlerr.FeatureNotSupported, "a * or a whole row in it has ambiguous column names, and its table has changed columns").
			WithHint("Give distinct names to its relations and columns.")
	}
	return nil
}

// checkPrintable refuses a statement after which a dump would not restore a view or body that the statement has stored. before is
// the catalog at its start.
func (c *change) checkPrintable(before *catalog.Catalog) error {
	for _, oid := range c.storedQueries {
		user := c.schema.GetObject(oid)
		definition, old := findQuery(user), findQuery(before.GetObject(oid))
		if definition.Expression == nil || old.Expression != nil && old.Text == definition.Text {
			continue
		}
		_, err := PrintDefinition(c.host, c.schema, definition, nil)
		if err == nil {
			continue
		}
		if old.Expression != nil {
			if _, err := PrintDefinition(c.host, before, old, nil); err != nil {
				continue
			}
		}
		cause := sqlerr.Convert(err)
		return sqlerr.New(sqlerr.FeatureNotSupported, "a dump could not restore %s after this statement", c.describeObject(user)).
			WithDetail("The reason is: %s.", cause.Message).WithHint("%s", cause.Hint)
	}
	return nil
}
