package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// typeChange is one ALTER COLUMN TYPE command.
type typeChange struct {
	column           *catalog.Column
	oldType, newType *types.Type
	transform        table.Expression
	// needsRewrite is set unless every stored value stays as it is.
	needsRewrite bool
}

// setColumnTypes runs the ALTER COLUMN TYPE commands of one statement, in one pass over the rows. Every USING clause reads
// the columns from before the statement, and the constraints see only the final rows.
func (e *editor) setColumnTypes(commands []*ast.Node) error {
	source, err := e.restoreDroppedColumns(e.retypedTable)
	if err != nil {
		return err
	}
	var changes []typeChange
	for _, node := range commands {
		next, err := e.prepareTypeChange(node.GetAlterTableCmd(), source)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(changes, func(earlier typeChange) bool { return earlier.column == next.column }) {
			return sqlerr.New(sqlerr.FeatureNotSupported, `cannot alter type of column "%s" twice`, next.column.Name)
		}
		changes = append(changes, next)
	}
	needsRewrite, err := e.applyTypeChanges(changes)
	for index := 0; err == nil && index < len(changes); index++ {
		if column := changes[index].column; column.IsVirtual && column.Generated != nil { // No column that it reads can change.
			changes[index].transform, err = e.compileExpression(column.Generated, generatedExpression, source, column.Type)
		}
	}
	if err == nil && needsRewrite {
		keyColumns, conversionCount := e.table.Primary.GetKeyColumns(), e.table.KeyConversionCount
		var buffer []byte
		err = e.rewriteRowsFrom(source, func(oldValues, newValues []types.Value) (err error) {
			for index := 0; err == nil && index < len(changes); index++ {
				change := &changes[index]
				value := &newValues[change.column.Position]
				oldValue := *value
				if *value, err = change.transform.Evaluate(e.host, oldValues); err == nil && slices.Contains(keyColumns, change.column.ID) &&
					change.hasComparableValues() && !table.IsIdentical(&buffer, change.column, oldValue, *value) {
					e.table.KeyConversionCount = conversionCount + 1
				}
			}
			return err
		})
	}
	for index := 0; err == nil && index < len(changes); index++ {
		var foreignKeys []*catalog.ForeignKey
		if needsRewrite {
			foreignKeys = e.listForeignKeysOn(changes[index].column)
		}
		err = e.revalidateColumn(changes[index].column, foreignKeys)
	}
	return err
}

// hasComparableValues reports whether a value of the old type is also one of the new. A stream assumes that any other change converts each key.
func (c *typeChange) hasComparableValues() bool {
	kind := c.newType.Kind
	return c.oldType.OID == c.newType.OID || c.oldType.Kind == kind && (kind == types.KindText || kind == types.KindInt)
}

// restoreDroppedColumns returns a copy of the stored table that also has those columns of original whose values its rows still hold.
func (e *editor) restoreDroppedColumns(original *catalog.Table) (*catalog.Table, error) {
	source, err := catalog.Clone(e.schema, e.schema.GetTable(e.table.OID))
	if err == nil && source.Primary.ID == original.Primary.ID {
		insertDroppedColumns(source, original)
	}
	return source, err
}

// insertDroppedColumns gives target the columns of original that it lacks, without their constraints and expressions.
func insertDroppedColumns(target, original *catalog.Table) {
	for _, column := range original.Columns {
		if target.GetColumn(column.ID) == nil {
			dropped := &catalog.Column{ID: column.ID, Name: column.Name, Typed: column.Typed, Missing: column.Missing}
			target.Columns = slices.Insert(target.Columns, column.Position, dropped)
		}
	}
	target.Link()
}

// rewriteRowsForTypeChange is rewriteRows that keeps the values of the columns that the statement has dropped, which its
// USING clauses can still read.
func (e *editor) rewriteRowsForTypeChange() error {
	source, err := e.restoreDroppedColumns(e.retypedTable)
	if err != nil {
		return err
	}
	remaining := slices.Clone(e.table.Columns)
	insertDroppedColumns(e.table, e.retypedTable)
	if err := e.rewriteRowsFrom(source, nil); err != nil {
		return err
	}
	e.retypedTable, e.table.Columns = e.schema.GetTable(e.table.OID), remaining
	e.table.Link()
	return nil
}

func (e *editor) prepareTypeChange(command *ast.AlterTableCmd, source *catalog.Table) (change typeChange, err error) {
	definition := command.Def.GetColumnDef()
	column, err := e.resolveColumn(command.Name)
	if err != nil {
		return change, err
	}
	newType, err := e.resolveType(definition.TypeName)
	if err != nil {
		return change, err
	}
	if newType, err = applyCollation(newType, definition.CollClause); err != nil {
		return change, err
	}
	switch err := cmp.Or(checkNotInTrigger(e.table, column.Name, "changing the type of"), checkColumnType(column.Name, newType), e.checkTypeChange(column, newType)); {
	case err != nil:
		return change, err
	case definition.RawDefault != nil && column.Generated != nil:
		return change, sqlerr.New(sqlerr.InvalidColumnDefinition, "cannot specify USING when altering type of generated column")
	case definition.RawDefault == nil && !builtin.CanCast(column.Type, newType, builtin.Assignment):
		return change, sqlerr.New(sqlerr.DatatypeMismatch, `column "%s" cannot be cast automatically to type %s`, column.Name, newType.GetSQLName()).
			WithHint(`You might need to specify "USING %s::%s".`, types.QuoteIdentifier(column.Name), newType)
	}
	column.ExtraDimensionCount = max(len(definition.TypeName.ArrayBounds)-1, 0)
	change = typeChange{column: column, oldType: column.Type, newType: newType, needsRewrite: definition.RawDefault != nil || !isWidening(column.Type, newType)}
	_, change.transform, err = e.defineExpression(cmp.Or(definition.RawDefault, newColumnNode(column.Name)), transformExpression, source, newType)
	return change, err
}

// applyTypeChanges changes the definition of the table, and reports whether its rows must be rewritten.
func (e *editor) applyTypeChanges(changes []typeChange) (needsRewrite bool, err error) {
	for _, change := range changes {
		change.column.Type = change.newType
	}
	e.table.Link()
	if err := e.retypeExpressions(changes); err != nil {
		return false, err
	}
	for _, change := range changes {
		if err := e.retypeDefault(change.column, change.oldType); err != nil {
			return false, err
		}
		hasIndexedExpression, err := e.retypeIndexes(change.column, change.oldType)
		if err != nil {
			return false, err
		}
		needsRewrite = needsRewrite || change.needsRewrite || hasIndexedExpression
		for _, foreignKey := range e.listForeignKeysOn(change.column) {
			if err := e.checkForeignKeyTypes(foreignKey); err != nil {
				return false, err
			}
		}
	}
	return needsRewrite, nil
}

// retypeExpressions keeps the types of the literals in the expressions that changes affect. Those that read a changed column resolve
// their calls again.
func (e *editor) retypeExpressions(changes []typeChange) error {
	oldDefinitions := catalog.ListDefinitions(e.schema.GetTable(e.table.OID))
	for index, definition := range catalog.ListDefinitions(e.table) {
		isReader := slices.ContainsFunc(changes, func(change typeChange) bool { return readsColumn(definition.Expression, change.column) })
		if !isReader && !slices.ContainsFunc(changes, func(change typeChange) bool {
			return cmp.Or(change.column.Default, change.column.Generated) == definition.Expression
		}) {
			continue
		}
		if root, err := definition.ParseText(); err == nil && !isReader && root.GetAConst() == nil {
			continue // The type of the column does not affect the literals of this default.
		}
		retyped, err := e.retypeExpression(oldDefinitions[index], definition.Table, true)
		if err != nil {
			return err
		}
		// The casts are written only if they matter, so that a wider column leaves the text as it is.
		if plain, err := e.retypeExpression(oldDefinitions[index], definition.Table, false); err == nil && e.haveSameMeaning(definition.Table, plain, retyped) {
			retyped = plain
		}
		definition.Text, definition.Dependencies, definition.HasExactDependencies = retyped.Text, retyped.Dependencies, true
	}
	return nil
}

// retypeExpression defines old again for the columns of owner. If keepsCasts, it keeps the implicit casts too, as PostgreSQL does.
func (e *editor) retypeExpression(old catalog.Definition, owner *catalog.Table, keepsCasts bool) (*catalog.Expression, error) {
	root, bindings, err := bindText(e.host, e.schema, old)
	if err == nil && keepsCasts && len(bindings.ListTypes) > 0 {
		if err = e.replaceListsByArrays(root, bindings); err == nil {
			bindings, err = e.host.BindDefinition(e.schema, old, root)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(qualifyTree(e.schema, root, bindings, nil), e.castLiterals(root, bindings)); err != nil {
		return nil, err
	}
	for _, call := range listNodes[*ast.FuncCall](root) {
		if call.Funcformat == ast.CoercionForm_COERCE_SQL_SYNTAX { // PostgreSQL prints these arguments without their implicit casts.
			for _, argument := range call.Args {
				delete(bindings.ImplicitCasts, argument)
			}
		} else if name := getLastName(call.Funcname); bindings.CitextOperators[call.Location] != nil && builtin.HasCaselessOverload(name) {
			for _, argument := range call.Args[:min(len(call.Args), builtin.CountCaselessArguments(name))] {
				delete(bindings.ImplicitCasts, argument) // The overload for citext is bound as that for text.
			}
		}
	}
	operators := mapCrossTypeOperands(root)
	for node, target := range bindings.ImplicitCasts {
		if source := bindings.ValueTypes[node]; keepsCasts && source.Kind != types.KindRecord && !hasCrossTypeOperator(operators[node], source, target) {
			if err := e.castNode(node, target); err != nil {
				return nil, err
			}
		}
	}
	scope := &catalog.Expression{HasExactDependencies: true, BindingVersion: old.BindingVersion}
	for _, function := range bindings.Calls {
		for _, overload := range listOverloads(e.schema, function) {
			scope.Dependencies = append(scope.Dependencies, overload.OID)
		}
	}
	retyped, _, err := e.defineText(catalog.Definition{Expression: scope, Table: owner}, root)
	return retyped, err
}

// replaceListsByArrays writes the constants of each IN in root as the array that PostgreSQL stores, which keeps its type. It leaves
// lists of integers and of text, which compare alike in any type, so that a query with the same list still matches an index predicate.
func (c *change) replaceListsByArrays(root *ast.Node, bindings *catalog.Bindings) error {
	for _, node := range slices.Backward(listNodes[*ast.Node](root)) {
		list := node.GetAExpr()
		common := bindings.ListTypes[list.GetLocation()]
		if list.GetKind() != ast.A_Expr_Kind_AEXPR_IN || common == nil || common.IsInteger() || common.Is(types.Text) || common.Is(types.Varchar) || common.Kind == types.KindRecord {
			continue
		}
		columns, constants := collect.Partition(list.Rexpr.GetList().GetItems(), func(item *ast.Node) bool { return len(listNodes[*ast.ColumnRef](item)) > 0 })
		for _, constant := range constants {
			if err := c.castNode(constant, common); err != nil {
				return err
			}
		}
		kind, junction := ast.A_Expr_Kind_AEXPR_OP_ANY, ast.BoolExprType_OR_EXPR
		if getLastName(list.Name) == "<>" {
			kind, junction = ast.A_Expr_Kind_AEXPR_OP_ALL, ast.BoolExprType_AND_EXPR
		}
		array := &ast.Node{Node: &ast.Node_AArrayExpr{AArrayExpr: &ast.A_ArrayExpr{Elements: constants}}}
		tests := []*ast.Node{oliphant.MakeAExprNode(kind, list.Name, list.Lexpr, array, list.Location)}
		for _, column := range columns {
			tests = append(tests, oliphant.MakeAExprNode(ast.A_Expr_Kind_AEXPR_OP, list.Name, proto.CloneOf(list.Lexpr), column, list.Location))
		}
		if node.Node = tests[0].Node; len(tests) > 1 {
			node.Node = oliphant.MakeBoolExprNode(junction, tests, list.Location).Node
		}
	}
	return nil
}

// operatorKind groups the operators that PostgreSQL defines for the same pairs of different types.
type operatorKind int

const (
	comparisonOperator operatorKind = iota + 1
	arithmeticOperator
)

// mapCrossTypeOperands returns the operands of the comparisons in root, and of + - * and /.
func mapCrossTypeOperands(root *ast.Node) map[*ast.Node]operatorKind {
	operators := map[*ast.Node]operatorKind{}
	add := func(kind operatorKind, nodes ...*ast.Node) {
		for _, node := range nodes {
			for _, operand := range slices.Concat([]*ast.Node{node}, node.GetList().GetItems(), node.GetRowExpr().GetArgs()) {
				operators[operand] = kind
			}
		}
	}
	for _, operation := range listNodes[*ast.A_Expr](root) {
		if name := getLastName(operation.Name); strings.Contains(name, "BETWEEN") || slices.Contains(strings.Fields("= <> < <= > >="), name) {
			add(comparisonOperator, operation.Lexpr, operation.Rexpr)
		} else if slices.Contains(strings.Fields("+ - * /"), name) {
			add(arithmeticOperator, operation.Lexpr, operation.Rexpr)
		}
	}
	for _, selection := range listNodes[*ast.CaseExpr](root) {
		for _, branch := range selection.Args {
			if selection.Arg != nil {
				add(comparisonOperator, selection.Arg, branch.GetCaseWhen().GetExpr())
			}
		}
	}
	return operators
}

// hasCrossTypeOperator reports whether PostgreSQL has operators of kind for two different types, and so converts neither operand.
func hasCrossTypeOperator(kind operatorKind, source, target *types.Type) bool {
	source, target = cmp.Or(source.Element, source), cmp.Or(target.Element, target)
	return kind != 0 && !source.Is(target) && (source.IsInteger() && target.IsInteger() || source.Kind == types.KindFloat && target.Kind == types.KindFloat ||
		kind == comparisonOperator && source.Category == types.CategoryDateTime && target.Category == types.CategoryDateTime)
}

func (e *editor) haveSameMeaning(owner *catalog.Table, left, right *catalog.Expression) bool {
	leftMeaning, leftErr := e.host.DescribeMeaning(e.schema, catalog.Definition{Expression: left, Table: owner})
	rightMeaning, rightErr := e.host.DescribeMeaning(e.schema, catalog.Definition{Expression: right, Table: owner})
	return leftErr == nil && rightErr == nil && leftMeaning == rightMeaning
}

func (c *change) castNode(node *ast.Node, target *types.Type) error {
	name, err := parser.ParseTypeName(pgcatalog.Resolver{Catalog: c.schema}.FormatLiteralType(target))
	if err == nil {
		node.Node = newCastNode(&ast.Node{Node: node.Node}, name).Node
	}
	return err
}

// castLiterals gives each quoted constant in root an explicit cast to the type that bindings reports.
func (c *change) castLiterals(root *ast.Node, bindings *catalog.Bindings) error {
	var exempt []*ast.Node
	for _, cast := range listNodes[*ast.TypeCast](root) {
		exempt = append(exempt, cast.Arg)
	}
	for _, call := range listNodes[*ast.FuncCall](root) {
		// A constant may stand for a keyword, as in EXTRACT. The caseless overloads of citext record theirs as text.
		if call.Funcformat == ast.CoercionForm_COERCE_SQL_SYNTAX || bindings.CitextOperators[call.Location] != nil {
			exempt = append(exempt, call.Args...)
		}
	}
	for _, node := range listNodes[*ast.Node](root) {
		literal, isLiteral := bindings.Literals[node.GetAConst().GetSval()]
		if !isLiteral || slices.Contains(exempt, node) {
			continue
		}
		if err := c.castNode(node, literal.Type); err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) checkTypeChange(column *catalog.Column, newType *types.Type) error {
	for _, other := range e.table.Columns {
		if readsColumn(other.Generated, column) {
			return sqlerr.New(sqlerr.FeatureNotSupported, "cannot alter type of a column used by a generated column").
				WithDetail(`Column "%s" is used by generated column "%s".`, column.Name, other.Name)
		}
	}
	// PostgreSQL would keep treating the column as text there, through the implicit casts that it stores.
	if column.Type.Category == types.CategoryString && newType.Category != types.CategoryString &&
		slices.ContainsFunc(e.table.ListExpressions(), func(expression *catalog.Expression) bool { return readsColumn(expression, column) }) {
		return sqlerr.NewUnsupported("changing a string column that a CHECK constraint or index expression reads to type %s", newType.GetSQLName()).
			WithHint("Drop the constraint or index first.")
	}
	users, err := e.listQueriesUsing(e.table, column)
	if len(users) > 0 {
		kind := map[bool]string{true: "view or rule", false: "function or procedure"}[users[0].GetKind() == "view"]
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot alter type of a column used by a %s", kind).
			WithDetail(`%s depends on column "%s"`, e.describeObject(users[0]), column.Name)
	}
	return err
}

// isWidening reports whether every stored value of oldType is the same value of newType.
func isWidening(oldType, newType *types.Type) bool {
	switch {
	case getKeyFamily(oldType) != getKeyFamily(newType):
		return false
	case oldType.IsInteger():
		return newType.Size >= oldType.Size
	case getKeyFamily(oldType) == "text":
		return newType.Modifier == types.NoModifier || oldType.Modifier != types.NoModifier && newType.Modifier >= oldType.Modifier
	}
	return oldType.Is(newType) && oldType.Modifier == newType.Modifier
}

func (e *editor) retypeDefault(column *catalog.Column, oldType *types.Type) error {
	switch {
	case column.Identity != catalog.NoIdentity && !isSequenceType(column.Type):
		return newIdentityTypeError()
	case column.Identity != catalog.NoIdentity:
		return updateObject(e.change, column.Sequence, func(sequence *catalog.Sequence) error {
			setSequenceType(sequence, column.Type)
			return checkSequence(sequence)
		})
	case column.Generated != nil:
		_, err := e.compileExpression(column.Generated, generatedExpression, e.table, column.Type)
		return err
	case column.Sequence != 0 && !column.Type.IsInteger():
		name := e.schema.FormatName(catalog.StoredSearchPath, e.schema.GetObject(column.Sequence))
		column.Default = &catalog.Expression{Text: "nextval(" + types.QuoteLiteral(name) + "::regclass)", Dependencies: []types.OID{column.Sequence}, HasExactDependencies: true}
		column.Sequence = 0
	}
	if column.Default == nil {
		return nil
	}
	if _, err := e.compileExpression(column.Default, defaultExpression, nil, column.Type); err != nil || !builtin.CanCast(oldType, column.Type, builtin.Assignment) {
		return sqlerr.New(sqlerr.DatatypeMismatch, `default for column "%s" cannot be cast automatically to type %s`, column.Name, column.Type.GetSQLName())
	}
	return nil
}

// retypeIndexes adapts the indexes to the new type of column, and reports whether an expression reads it.
func (e *editor) retypeIndexes(column *catalog.Column, oldType *types.Type) (hasExpression bool, err error) {
	for _, index := range e.table.ListIndexes() {
		if index.Keys[0].Column == column.ID && getKeyFamily(oldType) != getKeyFamily(column.Type) {
			index.Group = 0
		}
		if readsColumn(index.Predicate, column) {
			hasExpression = true
			if _, err := e.compileExpression(index.Predicate, predicateExpression, e.table, types.Bool); err != nil {
				return false, err
			}
		}
		for _, key := range index.Keys {
			if readsColumn(key.Expression, column) {
				compiled, err := e.compileExpression(key.Expression, keyExpression, e.table, nil)
				if err != nil {
					return false, err
				}
				hasExpression, key.Type = true, compiled.GetType()
			}
			if err := checkKeyType(index.Method, key); err != nil {
				return false, err
			}
			if key.Column == column.ID {
				if err := retypeOperatorClass(index, key, oldType); err != nil {
					return false, err
				}
			}
		}
	}
	return hasExpression, nil
}

// listForeignKeysOn returns the foreign keys of which column is part, on either side.
func (e *editor) listForeignKeysOn(column *catalog.Column) []*catalog.ForeignKey {
	var foreignKeys []*catalog.ForeignKey
	for _, foreignKey := range e.table.ForeignKeys {
		if slices.Contains(foreignKey.Columns, column.ID) {
			foreignKeys = append(foreignKeys, foreignKey)
		}
	}
	for _, foreignKey := range e.schema.ListReferences(e.table.OID) {
		if slices.Contains(foreignKey.ParentColumns, column.ID) {
			foreignKeys = append(foreignKeys, foreignKey)
		}
	}
	return foreignKeys
}

// revalidateColumn checks foreignKeys, and the CHECK constraints on column, after its type or values changed.
func (e *editor) revalidateColumn(column *catalog.Column, foreignKeys []*catalog.ForeignKey) error {
	if err := e.validateDomainColumn(column); err != nil {
		return err
	}
	for _, check := range e.table.Checks {
		if readsColumn(&check.Expression, column) {
			if err := e.validateCheck(check); err != nil {
				return err
			}
		}
	}
	for _, foreignKey := range foreignKeys {
		if err := e.validateForeignKey(foreignKey); err != nil {
			return err
		}
	}
	return nil
}
