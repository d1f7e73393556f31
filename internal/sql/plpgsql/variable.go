package plpgsql

import (
	"cmp"
	"strings"

	"spate/internal/sql/builtin"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

type variable struct {
	name       string
	slot       int
	valueType  *types.Type
	isConstant bool
	isNotNull  bool
	// isTriggerRow is set for NEW and OLD. They are of type record, but have the fields of valueType while they are NULL.
	isTriggerRow bool
	// cursor is set for a cursor variable, which has no value.
	cursor *cursorDeclaration
}

// isDynamic reports whether v is of type record, so that only its value knows its fields.
func (v *variable) isDynamic() bool {
	return v.isTriggerRow || v.valueType.Kind == types.KindRecord && v.valueType.Fields == nil
}

// getType returns the type of the current value of v.
func (v *variable) getType(f *frame) *types.Type {
	if record := f.variables[v.slot].Record(); record != nil && v.isDynamic() {
		return record.Type
	}
	return v.getDeclaredType(f)
}

// findField returns the index and the type of a field in the current value of v.
func (v *variable) findField(f *frame, name string) (int, *types.Type, error) {
	recordType := v.getType(f)
	if recordType.Fields == nil {
		return 0, nil, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `record "%s" is not assigned yet`, v.name).
			WithDetail("The tuple structure of a not-yet-assigned record is indeterminate.")
	}
	index := recordType.FindField(name)
	if index < 0 || v.lacksField(f, index) {
		return 0, nil, sqlerr.New(sqlerr.UndefinedColumn, `record "%s" has no field "%s"`, v.name, name)
	}
	return index, recordType.Fields[index].Type, nil
}

// namespace is an immutable list of the visible names, innermost first. An entry without a variable is
// the label, possibly empty, that starts a block.
type namespace struct {
	name     string
	variable *variable
	parent   *namespace
}

// findInBlock returns the variable called name in the block of n, or nil, and the label of that block.
func (n *namespace) findInBlock(name string) (found *variable, label *namespace) {
	for ; n.variable != nil; n = n.parent {
		if found == nil && n.name == name {
			found = n.variable
		}
	}
	return found, n
}

// resolve interprets names as [label.]variable[.field]. field is empty for a whole variable.
func (n *namespace) resolve(names []string) (found *variable, field string) {
	for n != nil {
		unqualified, label := n.findInBlock(names[0])
		if found, field = selectVariable(unqualified, names[1:]); found != nil {
			return found, field
		}
		if len(names) > 1 && label.name == names[0] {
			qualified, _ := n.findInBlock(names[1])
			if found, field = selectVariable(qualified, names[2:]); found != nil {
				return found, field
			}
		}
		n = label.parent
	}
	return nil, ""
}

// selectVariable returns v, which may be nil, if the names after it can select it or one of its fields.
func selectVariable(v *variable, rest []string) (*variable, string) {
	switch {
	case len(rest) == 0:
		return v, ""
	case len(rest) == 1 && v != nil && v.valueType.Kind == types.KindRecord:
		return v, rest[0]
	}
	return nil, ""
}

func (c *compiler) declareLabel(label string) { c.names = &namespace{name: label, parent: c.names} }

func (c *compiler) declareAlias(name string, v *variable) {
	c.names = &namespace{name: name, variable: v, parent: c.names}
}

func (c *compiler) declareVariable(name string, valueType *types.Type) *variable {
	const maxVariables = 10000
	if c.routine.slotCount == maxVariables {
		raiseError(sqlerr.ProgramLimitExceeded, "function exceeds the limit of %d variables", maxVariables)
	}
	v := &variable{name: name, slot: c.routine.slotCount, valueType: valueType}
	if c.routine.slotCount++; v.hasRowType() || isEnum(valueType) {
		c.routine.rowVariables = append(c.routine.rowVariables, v)
	}
	c.declareAlias(name, v)
	return v
}

// parseDeclaration returns the action that initializes the variable, or nil for an alias.
func (c *compiler) parseDeclaration() action {
	line, name := c.peek().line, c.parseName()
	if duplicate, _ := c.names.findInBlock(name); duplicate != nil {
		raiseError(sqlerr.SyntaxError, `duplicate declaration at or near "%s"`, name)
	}
	if c.accept("alias") {
		c.expectWord("for")
		names := c.parseQualifiedName()
		aliased, field := c.names.resolve(names)
		if aliased == nil || field != "" {
			raiseError(sqlerr.UndefinedObject, `variable "%s" does not exist`, strings.Join(names, "."))
		}
		c.declareAlias(name, aliased)
		c.expectWord(";")
		return nil
	}
	if c.isAtCursorType() {
		return c.parseCursorDeclaration(name)
	}
	isConstant := c.accept("constant")
	valueType := c.parseType()
	if c.accept("collate") {
		failUnsupported("COLLATE on a variable")
	}
	isNotNull := c.accept("not") && c.expectWord("null") != ""
	var initializer *expression
	if c.accept(":=", "=", "default") {
		initializer = c.parseExpression(";")
	} else if isNotNull {
		raiseError(sqlerr.NullValueNotAllowed, `variable "%s" must have a default value, since it's declared NOT NULL`, name)
	}
	c.expectWord(";")
	declared := c.declareVariable(name, valueType)
	declared.isConstant, declared.isNotNull = isConstant, isNotNull
	if initializer == nil {
		return func(f *frame) error {
			return cmp.Or(f.setVariable(declared, types.Null), builtin.CheckDomain(f.host, valueType, types.Null))
		}
	}
	return withLocation(&location{line, "during statement block local variable initialization"},
		newAssignment(newTarget(declared, ""), initializer))
}

func (c *compiler) parseType() *types.Type {
	if c.isAtCursorType() {
		failUnsupported("a cursor as a constant or an argument")
	}
	start := c.position
	text := c.readText(";", "collate", "not", ":=", "=", "default", "%", ",", ")")
	if !c.isAt("%") {
		resolved := must(c.resolver.ResolveType(text))
		if resolved.Category == types.CategoryPseudo && resolved.Kind != types.KindRecord {
			raiseError(sqlerr.FeatureNotSupported, "variable has pseudo-type %s", resolved)
		}
		return resolved
	}
	c.position = start
	names := c.parseQualifiedName()
	c.expectWord("%")
	var referenced *types.Type
	if c.expectWord("type", "rowtype") == "rowtype" {
		referenced = c.resolveRowType(names)
	} else {
		referenced = c.resolveReferencedType(names)
	}
	isArray := c.accept("array")
	for ; c.accept("["); c.expectWord("]") {
		if isArray = true; !c.isAt("]") {
			c.position++
		}
	}
	if isArray && referenced.Element == nil {
		if referenced.GetArrayType() == nil {
			raiseError(sqlerr.UndefinedObject, "could not find array type for data type %s", referenced)
		}
		return referenced.GetArrayType()
	}
	return referenced
}

func (c *compiler) resolveRowType(names []string) *types.Type {
	rowType := must(c.resolver.FindRowType(names))
	if rowType == nil {
		raiseError(sqlerr.UndefinedTable, `relation "%s" does not exist`, strings.Join(names, "."))
	}
	return rowType
}

// resolveReferencedType resolves variable%TYPE or table.column%TYPE. If no table has that name, it can be that of a row variable.
func (c *compiler) resolveReferencedType(names []string) *types.Type {
	found, field := c.names.resolve(names)
	last := len(names) - 1
	var rowType *types.Type
	switch {
	case found != nil && found.cursor != nil:
		failUnsupported("%TYPE of a cursor variable")
	case found != nil && field == "":
		return found.valueType
	case found != nil && must(c.resolver.FindRowType(names[:last])) == nil:
		rowType = found.valueType
	case last == 0:
		raiseError(sqlerr.UndefinedObject, `variable "%s" does not exist`, names[0])
	default:
		rowType = c.resolveRowType(names[:last])
	}
	index := rowType.FindField(names[last])
	if index < 0 {
		raiseError(sqlerr.UndefinedColumn, `column "%s" of relation "%s" does not exist`, names[last], names[last-1])
	}
	return rowType.Fields[index].Type
}
