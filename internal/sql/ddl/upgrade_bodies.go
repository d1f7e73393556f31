package ddl

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Versions up to 2 stored a RETURN or BEGIN ATOMIC body like a quoted one, and did not adapt it to added or renamed columns.

// reviewRoutine binds the names of such a body, or refuses function if they may have changed their meaning. isOldDatabase is
// false if nothing shows that the database existed in those versions.
func (c *change) reviewRoutine(function *catalog.Function, isOldDatabase bool) error {
	converted := *function
	if function.StandardBody == nil {
		converted.StandardBody = &catalog.Expression{Text: function.Body, SearchPath: function.SearchPath}
		converted.HasCreationPath = slices.Index(function.SearchPath, "pg_catalog") == 0
		for _, candidate := range catalog.List[*catalog.Function](c.schema) {
			converted.StandardBody.Dependencies = append(converted.StandardBody.Dependencies, candidate.OID)
		}
	} else {
		converted.StandardBody = new(*function.StandardBody)
	}
	definition := converted.GetStandardBody()
	if function.StandardBody == nil && !isDeparsedBody(definition) {
		return nil
	}
	root, bindings, err := bindText(c.host, c.schema, definition)
	if appearsNew(function, isOldDatabase) && !isTemporaryFailure(err) && (err != nil || !hasHiddenArgument(function, root, bindings)) {
		return nil //nolint:nilerr // Every call of function reports that error.
	}
	if appearsNew(function, isOldDatabase) && err == nil && function.StandardBody != nil && !isOldDatabase {
		slog.Warn("a column hides an argument that a routine never reads; check its body if it dates from before 0.4.0", "routine", c.describeObject(function))
		return nil
	}
	if err == nil {
		err = c.checkColumnsUnchanged(function, root, bindings)
	}
	if err == nil {
		err = c.setText(definition, root, bindings)
	}
	if err == nil {
		err = c.checkMeaning(definition, root, bindings)
	}
	switch {
	case err == nil:
		*function = converted
	case isTemporaryFailure(err):
		return err
	default:
		c.refuseRoutine(function, sqlerr.Convert(err).Message)
	}
	return nil
}

func isTemporaryFailure(err error) bool {
	return err != nil && slices.Contains([]sqlerr.Code{"08", "40", "57", "58"}, sqlerr.Convert(err).Code[:2])
}

// appearsNew reports whether function is stored as if version 3 had created it. After a rename in that version, so is an older
// routine with a SET clause.
func appearsNew(function *catalog.Function, isOldDatabase bool) bool {
	if function.StandardBody == nil {
		return !isOldDatabase
	}
	return function.StandardBody.HasExactDependencies && !function.HasCreationPath
}

// hasHiddenArgument reports whether root, the body of function, has the name of an input argument, but never reads that argument.
// RETURNING may have the name of an INOUT argument, which it sets.
func hasHiddenArgument(function *catalog.Function, root *ast.Node, bindings *catalog.Bindings) bool {
	usedNumbers := slices.Collect(maps.Values(bindings.Arguments))
	for _, parameter := range listNodes[*ast.ParamRef](root) {
		usedNumbers = append(usedNumbers, int(parameter.Number))
	}
	inputs := slices.DeleteFunc(slices.Clone(function.Arguments), func(argument *catalog.Argument) bool { return !argument.IsInput() })
	var returned []*ast.ColumnRef
	for _, clause := range listNodes[*ast.ReturningClause](root) {
		returned = append(returned, listNodes[*ast.ColumnRef](clause)...)
	}
	for reference := range bindings.References {
		index := slices.IndexFunc(inputs, func(input *catalog.Argument) bool {
			return input.Name == getLastName(reference.Fields) && (!input.IsOutput() || !slices.Contains(returned, reference))
		})
		if index >= 0 && inputs[index].Name != "" && len(reference.Fields) == 1 && !slices.Contains(usedNumbers, index+1) {
			return true
		}
	}
	return false
}

// isDeparsedBody reports whether the text of definition is exactly what the deparser prints for a body without utility statements.
func isDeparsedBody(definition catalog.Definition) bool {
	root, err := definition.ParseText()
	if err != nil || slices.ContainsFunc(root.GetList().GetItems(), isUtilityStatement) {
		return false
	}
	text, err := definition.DeparseTree(root)
	return err == nil && text == definition.Text
}

// checkColumnsUnchanged fails if root, the body of function, can name a column of a relation for which mayHaveChangedColumns holds.
func (c *change) checkColumnsUnchanged(function *catalog.Function, root *ast.Node, bindings *catalog.Bindings) error {
	if !slices.ContainsFunc(listNodes[proto.Message](root), mayNameColumn) {
		return nil
	}
	relations, valueTypes := slices.Collect(maps.Values(bindings.Relations)), slices.Collect(maps.Values(bindings.Types))
	for _, routine := range slices.AppendSeq([]*catalog.Function{function}, maps.Values(bindings.Calls)) {
		for _, typed := range catalog.ListTyped(routine) {
			valueTypes = append(valueTypes, typed.Type)
		}
	}
	for _, valueType := range valueTypes {
		relations = append(relations, c.schema.GetTypeOwner(valueType))
	}
	if relations = slices.DeleteFunc(relations, func(relation catalog.Object) bool { return !c.mayHaveChangedColumns(relation) }); len(relations) == 0 {
		return nil
	}
	oldest := slices.MinFunc(relations, func(a, b catalog.Object) int { return int(a.GetHeader().OID) - int(b.GetHeader().OID) })
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "columns of %s may have been added or renamed since", c.describeObject(oldest))
}

func mayNameColumn(message proto.Message) bool {
	switch message := message.(type) {
	case *ast.ColumnRef, *ast.A_Indirection, *ast.InsertStmt, *ast.UpdateStmt, *ast.MergeStmt:
		return true
	case *ast.JoinExpr:
		return message.IsNatural || len(message.UsingClause) > 0
	}
	return false
}

// refuseRoutine gives function a body that raises an error with its former body. A dump restores that body too.
func (c *change) refuseRoutine(function *catalog.Function, reason string) {
	message := fmt.Sprintf("%s %s must be created again", function.GetKind(), formatSignature(c.schema.FormatName(nil, function), function.GetInputTypes()))
	slog.Error("a routine of an earlier version has an uncertain meaning", "error", message, "reason", reason)
	detail := fmt.Sprintf("An earlier version created it, and its meaning is uncertain: %s. Its body was:\nBEGIN ATOMIC\n%sEND", reason, function.Body)
	function.Body = fmt.Sprintf("BEGIN RAISE EXCEPTION USING ERRCODE = '%s', MESSAGE = %s, DETAIL = %s, HINT = %s; END", sqlerr.ObjectNotInPrerequisiteState,
		types.QuoteLiteral(message), types.QuoteLiteral(detail), "'Check each name and * in that body, then run CREATE OR REPLACE.'")
	if function.HasCreationPath {
		function.SearchPath, function.HasCreationPath = nil, false
	}
	function.Language, function.StandardBody = "plpgsql", nil
}
