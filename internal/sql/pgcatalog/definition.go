package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"spate/internal/base/collect"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// constraint is a row of pg_constraint. One of index, check, foreignKey and notNull is set.
type constraint struct {
	oid           types.OID
	name, comment string
	// kind is pg_constraint.contype.
	kind       string
	table      *catalog.Table
	columns    []row.ColumnID
	index      *catalog.Index
	check      *catalog.Check
	foreignKey *catalog.ForeignKey
	notNull    *catalog.Column
}

// firstDerivedOID starts the OIDs of the rows that have no catalog object. They are valid for one catalog version.
const firstDerivedOID types.OID = 1 << 30

type constraintsKey struct{}

// listConstraints returns all constraints in the order of their OIDs.
func (r Resolver) listConstraints() []constraint {
	all, _ := catalog.Memoize(r.Catalog, constraintsKey{}, func() (all []constraint, _ error) {
		for _, table := range catalog.List[*catalog.Table](r.Catalog) {
			all = appendConstraints(all, table)
		}
		slices.SortFunc(all, func(a, b constraint) int { return int(a.oid) - int(b.oid) })
		return all, nil
	})
	return all
}

func appendConstraints(all []constraint, table *catalog.Table) []constraint {
	for _, index := range table.ListDeclaredIndexes() {
		if index.ConstraintOID != 0 {
			kind := chooseValue(index.IsPrimary(), "p", "u").(string)
			all = append(all, constraint{
				oid: index.ConstraintOID, name: index.Name, comment: index.ConstraintComment, kind: kind, table: table, columns: index.GetKeyColumns(), index: index,
			})
		}
	}
	for _, check := range table.Checks {
		all = append(all, constraint{oid: check.OID, name: check.Name, comment: check.Comment, kind: "c", table: table, columns: check.Expression.Columns, check: check})
	}
	for _, key := range table.ForeignKeys {
		all = append(all, constraint{oid: key.OID, name: key.Name, comment: key.Comment, kind: "f", table: table, columns: key.Columns, foreignKey: key})
	}
	for _, column := range table.Columns {
		if column.NotNull {
			oid := firstDerivedOID + types.OID(len(all))
			all = append(all, constraint{oid: oid, name: column.NotNullName, kind: "n", table: table, columns: []row.ColumnID{column.ID}, notNull: column})
		}
	}
	return all
}

func (r Resolver) findConstraint(oid types.OID) *constraint {
	all := r.listConstraints()
	if index, found := slices.BinarySearchFunc(all, oid, func(c constraint, oid types.OID) int { return int(c.oid) - int(oid) }); found {
		return &all[index]
	}
	return nil
}

func (c *constraint) isValidated() bool {
	return (c.check == nil || !c.check.NotValid) && (c.foreignKey == nil || !c.foreignKey.NotValid)
}

func formatColumns(table *catalog.Table, ids []row.ColumnID) string {
	names := table.GetColumnNames(ids)
	for index, name := range names {
		names[index] = types.QuoteIdentifier(name)
	}
	return "(" + strings.Join(names, ", ") + ")"
}

// includeIf returns text if condition holds, else "".
func includeIf(condition bool, text string) string { return chooseValue(condition, text, "").(string) }

var actionNames = map[catalog.Action]string{
	catalog.NoAction: "NO ACTION", catalog.Restrict: "RESTRICT", catalog.Cascade: "CASCADE", catalog.SetNull: "SET NULL", catalog.SetDefault: "SET DEFAULT",
}

// formatConstraint is pg_get_constraintdef.
func (r Resolver) formatConstraint(c *constraint, isPretty bool) string {
	var text string
	switch key := c.foreignKey; c.kind {
	case "n":
		text = "NOT NULL " + types.QuoteIdentifier(c.notNull.Name)
	case "c":
		text = "CHECK (" + printer{Resolver: r, table: c.table, isPretty: isPretty}.formatExpression(&c.check.Expression, nil) + ")" + includeIf(c.check.NoInherit, " NO INHERIT")
	case "f":
		text = "FOREIGN KEY " + formatColumns(c.table, c.columns) + " REFERENCES " + r.formatName(key.Parent) +
			formatColumns(r.Catalog.GetTable(key.Parent), key.ParentColumns) + includeIf(key.MatchFull, " MATCH FULL") +
			includeIf(key.OnUpdate != catalog.NoAction, " ON UPDATE "+actionNames[key.OnUpdate]) +
			includeIf(key.OnDelete != catalog.NoAction, " ON DELETE "+actionNames[key.OnDelete]) +
			includeIf(key.Deferrable, " DEFERRABLE") + includeIf(key.InitiallyDeferred, " INITIALLY DEFERRED")
	default:
		text = chooseValue(c.kind == "p", "PRIMARY KEY ", "UNIQUE ").(string) + includeIf(c.index.NullsNotDistinct, "NULLS NOT DISTINCT ") +
			formatColumns(c.table, c.columns) + formatInclude(c.index)
	}
	return text + includeIf(!c.isValidated(), " NOT VALID")
}

func formatInclude(index *catalog.Index) string {
	return includeIf(len(index.Include) > 0, " INCLUDE "+formatColumns(index.Table, index.Include))
}

// formatIndexColumn returns the key element or included column at position, or "".
func (r Resolver) formatIndexColumn(index *catalog.Index, position int, isPretty bool) string {
	fields := listIndexFields(index)
	switch {
	case position < 0 || position >= len(fields):
		return ""
	case position >= len(index.Keys) || index.Keys[position].GetDeclaredColumn() != 0:
		return types.QuoteIdentifier(fields[position].Name)
	}
	key := index.Keys[position]
	stored := key.GetDeclaredExpression()
	text := printer{Resolver: r, table: index.Table, isPretty: isPretty}.formatExpression(stored, nil)
	if node, err := parser.ParseExpression(stored.Text); err == nil && (node.GetFuncCall() != nil || node.GetCoalesceExpr() != nil || key.IsOperatorClassCast && node.GetColumnRef() != nil) {
		return text
	}
	return "(" + text + ")"
}

func (r Resolver) formatQualifiedName(header *catalog.Header) string {
	return types.QuoteIdentifier(r.Catalog.GetSchemaName(header.Schema)) + "." + types.QuoteIdentifier(header.Name)
}

// getCollatedKeyType returns the type of key with its declared collation, if the type accepts one.
func getCollatedKeyType(key *catalog.IndexKey) *types.Type {
	if collated, err := key.Type.ApplyCollateClause(key.DeclaredCollation, 0); err == nil && key.DeclaredCollation != "" {
		return collated
	}
	return key.Type
}

func formatCollateClause(t *types.Type) string {
	return " COLLATE " + types.QuoteIdentifier(t.Collation.GetDefinition().Name)
}

func (r Resolver) formatKeyCollation(index *catalog.Index, key *catalog.IndexKey) string {
	collated := getCollatedKeyType(key)
	return includeIf(getCollation(collated) != getCollation(key.Type) || r.hasConflictingCollations(index, key), formatCollateClause(collated))
}

func (r Resolver) hasConflictingCollations(index *catalog.Index, key *catalog.IndexKey) bool {
	if key.Expression == nil || !key.Type.Collation.IsASCII() {
		return false
	}
	root, err := parser.ParseExpression(key.Expression.Text)
	if err != nil {
		return false
	}
	bindings, err := r.host.BindDefinition(r.Catalog, catalog.Definition{Expression: key.Expression, Table: index.Table}, root)
	return err == nil && bindings.ValueTypes[root].Collation.IsConflicting()
}

// formatIndex is pg_get_indexdef.
func (r Resolver) formatIndex(index *catalog.Index, isPretty bool) string {
	elements := make([]string, len(index.Keys))
	for position, key := range index.Keys {
		elements[position] = r.formatIndexColumn(index, position, isPretty) + r.formatKeyCollation(index, key) +
			r.formatOperatorClass(index, key) +
			includeIf(key.Descending, " DESC") + includeIf(key.NullsReversed, chooseValue(key.Descending, " NULLS LAST", " NULLS FIRST").(string))
	}
	tableName := chooseValue(isPretty, r.formatName(index.Table.OID), r.formatQualifiedName(&index.Table.Header)).(string)
	text := "CREATE " + includeIf(index.IsDeclaredUnique(), "UNIQUE ") + "INDEX " + types.QuoteIdentifier(index.Name) + " ON " + tableName +
		" USING " + getMethodName(index.Method) + " (" + strings.Join(elements, ", ") + ")" + formatInclude(index) + includeIf(index.NullsNotDistinct, " NULLS NOT DISTINCT")
	if len(index.Options) > 0 {
		text += " WITH (" + strings.Join(collect.Map(listPortableOptions(index.Options), formatOption), ", ") + ")"
	}
	if index.Predicate != nil {
		text += " WHERE " + printer{Resolver: r, table: index.Table, isPretty: isPretty}.formatExpression(index.Predicate, nil)
	}
	return text
}

// formatOption quotes the value of a storage parameter name=value, unless that is a plain identifier.
func formatOption(option string) string {
	if name, value, _ := strings.Cut(option, "="); types.QuoteIdentifier(value) != value {
		return name + "=" + types.QuoteLiteral(value)
	}
	return option
}

// formatView is pg_get_viewdef.
func (r Resolver) formatView(view *catalog.View) string {
	text := r.host.QualifyNames(r.Catalog, view.GetQuery())
	var fields []types.Field
	if query, err := parser.ParseOne(view.Query.Text); err == nil {
		// After an error, the names are spelled out.
		if bindings, err := r.host.BindDefinition(r.Catalog, view.GetQuery(), query); err == nil {
			fields = bindings.Outputs
		}
	}
	isSameColumn := func(field types.Field, column *catalog.Column) bool {
		return field.Name == column.Name && !field.Type.Collation.IsConflicting()
	}
	if slices.EqualFunc(fields, view.Columns, isSameColumn) {
		return " " + text + ";"
	}
	var names, outputs []string
	for position, column := range view.Columns {
		name, isConflicting := types.QuoteIdentifier(column.Name), position < len(fields) && fields[position].Type.Collation.IsConflicting()
		names, outputs = append(names, name), append(outputs, name+includeIf(isConflicting, formatCollateClause(column.Type)))
	}
	return fmt.Sprintf(" SELECT %s FROM (%s) renamed(%s);", strings.Join(outputs, ", "), text, strings.Join(names, ", "))
}

var modeNames = map[catalog.ArgumentMode]string{catalog.Out: "OUT ", catalog.InOut: "INOUT ", catalog.Variadic: "VARIADIC "}

// formatArguments lists the arguments of function, or else the columns of its RETURNS TABLE.
func (r Resolver) formatArguments(function *catalog.Function, isTable, hasDefaults bool) string {
	var texts []string
	for _, argument := range function.Arguments {
		if isTable != (argument.Mode == catalog.TableColumn) {
			continue
		}
		text := includeIf(function.IsProcedure && argument.Mode == catalog.In, "IN ") + modeNames[argument.Mode] +
			includeIf(argument.Name != "", types.QuoteIdentifier(argument.Name)+" ") + r.formatType(argument.Type)
		if hasDefaults && argument.Default != nil {
			text += " DEFAULT " + printer{Resolver: r}.formatExpression(argument.Default, argument.Type)
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ", ")
}

// formatResult returns "" for a procedure.
func (r Resolver) formatResult(function *catalog.Function) string {
	if tableColumns := r.formatArguments(function, true, false); tableColumns != "" {
		return "TABLE(" + tableColumns + ")"
	}
	return includeIf(!function.IsProcedure, includeIf(function.ReturnsSet, "SETOF ")+r.formatType(function.Result.Type))
}

// formatFunction is pg_get_functiondef.
func (r Resolver) formatFunction(function *catalog.Function) string {
	attributes := includeIf(function.Volatility == builtin.Immutable, " IMMUTABLE") + includeIf(function.Volatility == builtin.Stable, " STABLE") +
		includeIf(function.Strict, " STRICT") + includeIf(function.IsSecurityDefiner, " SECURITY DEFINER")
	var schemas []string
	for _, schema := range function.SearchPath {
		schemas = append(schemas, types.QuoteLiteral(schema))
	}
	quote := "$" + function.GetKind()
	for strings.Contains(function.Body, quote) {
		quote += "x"
	}
	body := cmp.Or(r.formatStandardBody(function), "AS "+quote+"$"+function.Body+quote+"$")
	return "CREATE OR REPLACE " + strings.ToUpper(function.GetKind()) + " " + r.formatQualifiedName(&function.Header) +
		"(" + r.formatArguments(function, false, true) + ")\n" + includeIf(!function.IsProcedure, " RETURNS "+r.formatResult(function)+"\n") +
		" LANGUAGE " + function.Language + "\n" + includeIf(attributes != "", attributes+"\n") +
		includeIf(schemas != nil, " SET search_path TO "+strings.Join(schemas, ", ")+"\n") + body + "\n"
}

// formatStandardBody is pg_get_function_sqlbody. It returns "" for a quoted body.
func (r Resolver) formatStandardBody(function *catalog.Function) string {
	if function.StandardBody == nil {
		return ""
	}
	return "BEGIN ATOMIC\n" + r.host.QualifyNames(r.Catalog, function.GetStandardBody()) + "END"
}
