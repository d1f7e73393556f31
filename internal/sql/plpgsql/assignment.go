package plpgsql

import (
	"strings"

	"spate/internal/sql/builtin"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// target is the left side of an assignment: variable[.field][subscripts].
type target struct {
	variable   *variable
	field      string
	subscripts []*expression
	casts      castCache
	// fieldCasts has an entry per declared field of the variable, and one for the fields that are added later.
	fieldCasts []castCache
}

func newTarget(v *variable, field string) *target {
	return &target{variable: v, field: field, fieldCasts: make([]castCache, len(v.valueType.Fields)+1)}
}

func (c *compiler) parseTarget() *target {
	names := c.parseQualifiedName()
	found, field := c.names.resolve(names)
	if found == nil {
		if outer, _ := c.names.resolve(names[:max(1, len(names)-1)]); outer != nil && len(names) > 2 {
			failUnsupported("assignment to a nested field")
		}
		raiseError(sqlerr.SyntaxError, `"%s" is not a known variable`, strings.Join(names, "."))
	}
	if found.cursor != nil {
		failUnsupported("assignment to a cursor variable")
	} else if found.isConstant {
		raiseError(sqlerr.ErrorInAssignment, `variable "%s" is declared CONSTANT`, found.name)
	}
	return newTarget(found, field)
}

// targetList receives a row: one record variable, or one target per column.
type targetList []*target

func (c *compiler) parseTargetList() (targets targetList) {
	for hasMore := true; hasMore; hasMore = c.accept(",") {
		targets = append(targets, c.parseTarget())
	}
	if len(targets) > 1 && targets[0].isRecord() {
		raiseError(sqlerr.SyntaxError, "record variable cannot be part of multiple-item INTO list")
	}
	return targets
}

func (c *compiler) parseAssignment() action {
	destination := c.parseTarget()
	for c.accept("[") && !c.isAt(":") {
		destination.subscripts = append(destination.subscripts, c.parseExpression("]", ":"))
		c.accept("]")
	}
	if c.isAt(":", ".") {
		failUnsupported("assignment to an array slice or to a field of an array element")
	}
	c.expectWord(":=", "=")
	return newAssignment(destination, c.parseExpression(";"))
}

func newAssignment(destination *target, source *expression) action {
	return func(f *frame) error {
		value, valueType, err := source.evaluate(f)
		if err != nil {
			return err
		}
		return destination.assign(f, value, valueType)
	}
}

func (t *target) isRecord() bool {
	return t.field == "" && t.subscripts == nil && t.variable.valueType.Kind == types.KindRecord
}

func (t *target) assign(f *frame, value types.Value, source *types.Type) (err error) {
	v := t.variable
	switch record := value.Record(); {
	case t.field != "":
		value, err = t.replaceField(f, value, source)
	case record != nil && t.isRecord() && v.isDynamic():
	case record != nil && t.isRecord() && record.Type != v.getDeclaredType(f):
		value, err = t.convertRow(f, record.Fields, record.Type)
	default:
		value, err = t.replaceValue(f, f.variables[v.slot], v.getDeclaredType(f), value, source)
	}
	if err != nil {
		return err
	}
	if err := builtin.CheckDomain(f.host, v.valueType, value); err != nil {
		return err
	}
	if v.isNotNull && value.IsNull() {
		return sqlerr.New(sqlerr.NullValueNotAllowed, `null value cannot be assigned to variable "%s" declared NOT NULL`, v.name)
	}
	if t.field == "" {
		return f.setVariable(v, value)
	}
	return f.storeValue(v, value)
}

// replaceField returns the record in the variable after the assignment.
func (t *target) replaceField(f *frame, value types.Value, source *types.Type) (types.Value, error) {
	index, fieldType, err := t.variable.findField(f, t.field)
	if err != nil {
		return types.Null, err
	}
	recordType := t.variable.getType(f)
	fields := make([]types.Value, len(recordType.Fields))
	copy(fields, f.variables[t.variable.slot].Elements())
	fields[index], err = t.replaceValue(f, fields[index], fieldType, value, source)
	if err != nil {
		return types.Null, err
	}
	record := types.NewRecord(recordType, fields)
	if err := types.CheckValue(record); err != nil {
		return types.Null, err
	}
	return record, builtin.CheckDomain(f.host, fieldType, fields[index])
}

// replaceValue returns what old, a variable or a field of type oldType, becomes after the assignment.
func (t *target) replaceValue(f *frame, old types.Value, oldType *types.Type, value types.Value, source *types.Type) (types.Value, error) {
	switch {
	case t.subscripts == nil:
		return t.casts.convert(f, value, source, oldType)
	case oldType.Is(types.JSONB):
		return types.Null, sqlerr.NewUnsupported("assignment to a jsonb subscript")
	case oldType.Element == nil:
		return types.Null, sqlerr.New(sqlerr.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", oldType.GetSQLName())
	}
	subscripts := make([]int64, len(t.subscripts))
	for axis, subscript := range t.subscripts {
		number, err := subscript.evaluateAs(f, types.Int4)
		if err != nil {
			return types.Null, err
		}
		if number.IsNull() {
			return types.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "array subscript in assignment must not be null")
		}
		subscripts[axis] = number.Int()
	}
	element, err := t.casts.convert(f, value, source, oldType.Element)
	if err != nil {
		return types.Null, err
	}
	return types.SetElement(old, element, subscripts...)
}

// convertRow returns a copy of row as a value of the record variable. Missing columns are NULL, and
// extra columns are ignored.
func (t *target) convertRow(f *frame, row []types.Value, rowType *types.Type) (types.Value, error) {
	recordType, isDynamic := t.variable.getDeclaredType(f), t.variable.isDynamic()
	if isDynamic {
		recordType = rowType
	}
	fields := make([]types.Value, len(recordType.Fields))
	count := copy(fields, row)
	for index := 0; !isDynamic && count > 0 && index < len(fields); index++ {
		source, target := types.Unknown, recordType.Fields[index].Type
		if index < count {
			source = rowType.Fields[index].Type
		}
		var err error
		fields[index], err = t.fieldCasts[min(index, len(t.fieldCasts)-1)].convert(f, fields[index], source, target)
		if err == nil && source.GetDeclaredOID() != target.GetDeclaredOID() {
			err = builtin.CheckDomain(f.host, target, fields[index])
		}
		if err != nil {
			return types.Null, err
		}
	}
	record := types.NewRecord(recordType, fields)
	return record, types.CheckValue(record)
}

// assignRow assigns the columns of row, which is empty if the statement returned none.
func (l targetList) assignRow(f *frame, row []types.Value, rowType *types.Type) error {
	if first := l[0]; first.isRecord() {
		record, err := first.convertRow(f, row, rowType)
		if err != nil {
			return err
		}
		return f.setVariable(first.variable, record)
	}
	for index, destination := range l {
		value, source := types.Null, types.Unknown
		if index < len(row) {
			value, source = row[index], rowType.Fields[index].Type
		}
		if err := destination.assign(f, value, source); err != nil {
			return err
		}
	}
	return nil
}
