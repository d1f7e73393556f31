package plpgsql

import (
	"slices"
	"strconv"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Limits on routines.
const (
	MaxBodyBytes = 4 << 20
	// MaxNesting bounds the depth of blocks, conditionals and loops in a body.
	MaxNesting   = 100
	MaxCallDepth = 500
	// MaxRecordFields bounds the growth of a record variable that a loop nests in itself.
	MaxRecordFields = 4096
)

// Routine is a compiled body. It is safe for concurrent use.
type Routine struct {
	definition Definition
	// signature names the routine in the context of an error.
	signature string
	// result is the type of the return value, or of each row of a set.
	result *types.Type
	// Each argument occupies the slot of its index, and FOUND the next one.
	inputSlots, outputSlots []int
	foundSlot, slotCount    int
	conflictPolicy          ConflictPolicy
	body                    action
	embedded                []*embeddedSQL
	// rowVariables lists the variables for which hasRowType or isEnum holds.
	rowVariables []*variable
}

// TypeResolver resolves the declarations of a body.
type TypeResolver interface {
	ResolveType(text string) (*types.Type, error)
	// FindRowType returns the row type of the relation or composite type with the qualified name, or nil.
	FindRowType(names []string) (*types.Type, error)
}

// Compile parses a body and resolves its declarations. CREATE FUNCTION calls it to validate the body.
// Cache the result per catalog version.
func Compile(definition Definition, resolver TypeResolver) (routine *Routine, err error) {
	c := &compiler{resolver: resolver, routine: &Routine{definition: definition, result: definition.Result}}
	defer func() {
		recovered := recover()
		if failure, ok := recovered.(compileFailure); ok {
			routine, err = nil, annotateError(failure.err, `compilation of PL/pgSQL function "%s" near line %d`, definition.Name, c.peek().line)
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	c.scanBody(definition.Body)
	c.declareArguments()
	c.parseOptions()
	c.routine.body = c.parseBlock(c.parseLabel())
	if c.accept(";"); !c.peek().isEnd() {
		c.failAtToken()
	}
	return c.routine, nil
}

func (c *compiler) declareArguments() {
	r := c.routine
	c.declareLabel(r.definition.Name)
	var inputTypes []string
	var outputs []types.Field
	for slot, argument := range r.definition.Arguments {
		declared := c.declareVariable("$"+strconv.Itoa(slot+1), argument.Type.WithoutOwnModifier())
		declared.isTriggerRow = r.definition.IsTrigger && declared.hasRowType()
		if argument.Name != "" {
			declared.name = argument.Name
			c.declareAlias(argument.Name, declared)
		}
		if argument.Mode != Out {
			r.inputSlots, inputTypes = append(r.inputSlots, slot), append(inputTypes, argument.Type.GetSQLName())
		}
		if argument.Mode != In {
			output := types.Field{Name: argument.Name, Type: declared.valueType}
			if output.Name == "" {
				output.Name = "column" + strconv.Itoa(len(outputs)+1)
			}
			r.outputSlots, outputs = append(r.outputSlots, slot), append(outputs, output)
		}
	}
	r.foundSlot = c.declareVariable("found", types.Bool).slot
	if r.signature = r.definition.Name; r.definition.IsTrigger {
		r.signature += "()"
	} else if r.signature != "inline_code_block" {
		r.signature += "(" + strings.Join(inputTypes, ",") + ")"
	}
	switch {
	case r.hasOutputRecord():
		r.result = types.NewRecordType(outputs)
	case len(outputs) == 1:
		r.result = outputs[0].Type
	case r.result == nil:
		r.result = types.Void
	default:
		r.result = r.result.WithoutOwnModifier()
	}
}

func (r *Routine) hasOutputRecord() bool {
	return len(r.outputSlots) > 1 || len(r.outputSlots) == 1 && r.definition.IsProcedure
}

// getColumns describes the rows that CallSet emits.
func (r *Routine) getColumns() []types.Field {
	if r.result.Fields != nil {
		return r.result.Fields
	}
	return []types.Field{{Type: r.result}}
}

// Call runs a routine that does not return a set. arguments holds the In and InOut arguments, already
// cast to their declared types. Several output arguments, or a composite result, give a record value.
func (r *Routine) Call(host Host, arguments []types.Value) (types.Value, error) {
	if r.definition.ReturnsSet {
		return types.Null, sqlerr.New(sqlerr.FeatureNotSupported, "set-valued function called in context that cannot accept a set")
	}
	result, _, err := r.run(host, arguments)
	return result, err
}

// CallSet runs any routine and passes its rows to emit, after the routine has finished. A row has one
// value per output argument or per field of a composite result, otherwise one value.
func (r *Routine) CallSet(host Host, arguments []types.Value, emit func(row []types.Value) error) error {
	if r.result.Kind == types.KindRecord && len(r.result.Fields) == 0 {
		return sqlerr.NewUnsupported("a row source of type record without output arguments")
	}
	result, output, err := r.run(host, arguments)
	if err != nil {
		return err
	}
	if !r.definition.ReturnsSet {
		output = r.expandResult(result)
	}
	for row := range slices.Chunk(output, max(1, len(r.result.Fields))) {
		if err := emit(row); err != nil {
			return err
		}
	}
	return nil
}

// expandResult returns a value of the result type as a row.
func (r *Routine) expandResult(result types.Value) []types.Value {
	switch {
	case r.result.Fields == nil:
		return []types.Value{result}
	case result.IsNull():
		return make([]types.Value, len(r.result.Fields))
	}
	return result.Elements()
}

// run returns the result of a function, or the concatenated rows of a set-returning one.
func (r *Routine) run(host Host, arguments []types.Value) (result types.Value, output []types.Value, err error) {
	stack := host.GetCallStack()
	if stack.depth >= MaxCallDepth {
		return types.Null, nil, sqlerr.New(sqlerr.StatementTooComplex, "call depth exceeds the limit of %d levels", MaxCallDepth)
	}
	if err := host.GetContext().Err(); err != nil {
		return types.Null, nil, err
	}
	f := stack.pushFrame(r, host)
	defer stack.popFrame()
	byteCount := r.slotCount * types.Null.GetSize()
	for index, slot := range r.inputSlots {
		f.variables[slot] = arguments[index]
		byteCount += arguments[index].GetSize()
	}
	if err := stack.countBytes(byteCount); err != nil {
		return types.Null, nil, err
	}
	f.setFound(false)

	err = r.body(f)
	switch isReturn := returnJump.matches(err); {
	case err != nil && !isReturn:
		return types.Null, nil, f.locateError(err)
	case r.definition.ReturnsSet:
		return types.Null, f.output.values, nil
	case r.outputSlots != nil:
		result, err = f.getOutputValue()
		return result, nil, err
	case r.result.Is(types.Void):
		return types.NewText(""), nil, nil
	case isReturn:
		if result, err = f.convertResult(f.resultSource, f.result, f.resultType); err != nil {
			err = annotateError(err, "PL/pgSQL function %s while casting return value to function's return type", r.signature)
		}
		return result, nil, err
	}
	return types.Null, nil, sqlerr.New(functionExecutedNoReturnStatement, "control reached end of function without RETURN").
		WithContext("PL/pgSQL function %s", r.signature)
}

const functionExecutedNoReturnStatement sqlerr.Code = "2F005"
