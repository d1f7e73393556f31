package plpgsql

import (
	"spate/internal/sql/builtin"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (c *compiler) parseReturn() (description string, run action) {
	r := c.routine
	if c.isAt("next", "query") && !r.definition.ReturnsSet {
		if shadowing, _ := c.names.resolve([]string{c.peek().word}); shadowing == nil {
			raiseError(sqlerr.DatatypeMismatch, "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function")
		}
	}
	switch {
	case r.definition.ReturnsSet && c.accept("next"):
		return "RETURN NEXT", c.parseReturnNext()
	case r.definition.ReturnsSet && c.accept("query"):
		return "RETURN QUERY", c.parseReturnQuery()
	case r.definition.ReturnsSet || r.outputSlots != nil || r.result.Is(types.Void):
		if c.isAt(";") {
			return "RETURN", func(*frame) error { return returnJump }
		}
		if r.definition.IsProcedure && r.outputSlots == nil {
			raiseError(sqlerr.SyntaxError, "RETURN cannot have a parameter in a procedure")
		}
		raiseError(sqlerr.DatatypeMismatch, "RETURN cannot have a parameter in a function that returns void or a set, or has OUT parameters")
	}
	result := c.parseExpression(";")
	return "RETURN", func(f *frame) (err error) {
		// Routine.run converts the value, outside the handlers of the routine.
		if f.result, f.resultType, err = result.evaluate(f); err != nil {
			return err
		}
		f.resultSource = result
		return returnJump
	}
}

// evaluateNextResult returns the value of RETURN NEXT. It checks the domain, so that a handler can catch a violation.
func (f *frame) evaluateNextResult(source *expression) (types.Value, error) {
	value, valueType, err := source.evaluate(f)
	if err == nil {
		value, err = f.convertResult(source, value, valueType)
	}
	if err == nil && !value.IsNull() && valueType.GetDeclaredOID() != f.routine.result.GetDeclaredOID() {
		err = builtin.CheckDomain(f.host, f.routine.result, value)
	}
	return value, err
}

// convertResult converts value, which source has produced, to the routine's result type. The fields of a record are not cast.
func (f *frame) convertResult(source *expression, value types.Value, valueType *types.Type) (types.Value, error) {
	resultType := f.routine.result
	switch record := value.Record(); {
	case value.IsNull():
		return types.Null, f.checkConvertedNulls([]types.Value{value}, []types.Field{{Type: valueType}}, []types.Field{{Type: resultType}})
	case resultType.Kind != types.KindRecord:
		return source.casts.convert(f, value, valueType, resultType)
	case record == nil:
		return types.Null, sqlerr.New(sqlerr.DatatypeMismatch, "cannot return non-composite value from function returning composite type")
	case resultType.Fields == nil:
		return value, nil
	default:
		if err := checkColumns(record.Type.Fields, resultType.Fields, "returned record type does not match expected record type"); err != nil {
			return types.Null, err
		}
		return types.NewRecord(resultType, record.Fields), f.checkConvertedNulls(record.Fields, record.Type.Fields, resultType.Fields)
	}
}

// checkConvertedNulls applies the domains of targets to the NULLs in the concatenated rows whose source has another type. The caller
// of the routine checks all other values.
func (f *frame) checkConvertedNulls(rows []types.Value, sources, targets []types.Field) error {
	for index, value := range rows {
		if column := index % len(targets); value.IsNull() && sources[column].Type.Domain != targets[column].Type.Domain {
			if err := builtin.CheckDomain(f.host, targets[column].Type, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkColumns(actual, expected []types.Field, message string) error {
	if len(actual) != len(expected) {
		return sqlerr.New(sqlerr.DatatypeMismatch, "%s", message).
			WithDetail("Number of returned columns (%d) does not match expected column count (%d).", len(actual), len(expected))
	}
	for index := range expected {
		actualType, expectedType := actual[index].Type, expected[index].Type
		if !actualType.Is(expectedType) || expectedType.Modifier != types.NoModifier && actualType.Modifier != expectedType.Modifier {
			return sqlerr.New(sqlerr.DatatypeMismatch, "%s", message).
				WithDetail("Returned type %s does not match expected type %s in column %d.", actualType, expectedType, index+1)
		}
	}
	return nil
}

func (c *compiler) parseReturnNext() action {
	r, evaluate := c.routine, (*frame).getOutputValue
	if r.outputSlots != nil {
		if !c.isAt(";") {
			raiseError(sqlerr.DatatypeMismatch, "RETURN NEXT cannot have a parameter in function with OUT parameters")
		}
	} else {
		source := c.parseExpression(";")
		evaluate = func(f *frame) (types.Value, error) { return f.evaluateNextResult(source) }
	}
	return func(f *frame) error {
		value, err := evaluate(f)
		if err != nil {
			return err
		}
		return f.output.appendValues(r.expandResult(value))
	}
}

func (c *compiler) parseReturnQuery() action {
	source, columns := c.parseRowSource(";", RowUsage{}), c.routine.getColumns()
	appendRows := func(f *frame, prepared *preparedSQL) (err error) {
		if prepared.resultType == nil {
			return sqlerr.New(sqlerr.SyntaxError, "query does not return tuples")
		}
		if err := checkColumns(prepared.resultType.Fields, columns, "structure of query does not match function result type"); err != nil {
			return err
		}
		f.output.remainingCount = unlimitedRows
		start := len(f.output.values)
		if _, err = prepared.statement.Run(f.host, f.parameters, &f.output); err != nil {
			return err
		}
		return f.checkConvertedNulls(f.output.values[start:], prepared.resultType.Fields, columns)
	}
	if dynamic, isDynamic := source.(*dynamicSQL); isDynamic {
		dynamic.runEarlier = appendRows
	}
	return func(f *frame) error {
		start := len(f.output.values)
		prepared, err := source.prepare(f)
		if err == nil {
			err = appendRows(f, prepared)
		}
		if err != nil {
			return err
		}
		f.rowCount = int64((len(f.output.values) - start) / max(1, len(columns)))
		f.setFound(f.rowCount > 0)
		return nil
	}
}
