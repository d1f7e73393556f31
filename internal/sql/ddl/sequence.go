package ddl

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

func (c *change) createSequence(statement *ast.CreateSeqStmt) error {
	header, err := c.newRelationHeader(statement.Sequence)
	if err != nil {
		return c.skipIf(statement.IfNotExists, err, sqlerr.DuplicateTable)
	}
	options, err := mapOptions(statement.Options)
	if err != nil {
		return err
	}
	return c.storeNewSequence(&catalog.Sequence{Header: header, Typed: catalog.Typed{Type: types.Int8}}, options)
}

// createColumnSequence creates the sequence of a serial or identity column.
func (e *editor) createColumnSequence(column *catalog.Column, nodes []*ast.Node) error {
	options, err := mapOptions(nodes)
	if err = cmp.Or(e.checkCanCreateRelation(), err); err != nil {
		return err
	}
	name := chooseName(e.table.Name, []string{column.Name}, "seq", e.isRelationNameUsed)
	if option := options["sequence_name"]; option != nil {
		if name = getLastName(option.Arg.GetList().GetItems()); e.isRelationNameUsed(name) {
			return newDuplicateRelationError(name)
		}
		delete(options, "sequence_name")
	}
	column.Sequence = e.allocateOIDs(1)
	return e.storeNewSequence(&catalog.Sequence{
		Header: catalog.Header{OID: column.Sequence, Schema: e.table.Schema, Name: name, Owner: e.table.Owner},
		Typed:  catalog.Typed{Type: column.Type}, OwnerTable: e.table.OID, OwnerColumn: column.ID,
	}, options)
}

func (c *change) storeNewSequence(sequence *catalog.Sequence, options map[string]*ast.DefElem) error {
	sequence.Increment, sequence.Cache, sequence.CreationID = 1, 1, rand.Int64()
	// An option without an argument selects the default.
	for _, name := range []string{"minvalue", "maxvalue", "start", "restart"} {
		if options[name] == nil {
			options[name] = &ast.DefElem{Defname: name}
		}
	}
	if err := c.applySequenceOptions(sequence, options); err != nil {
		return err
	}
	return c.storeObject(sequence)
}

func (c *change) alterSequence(statement *ast.AlterSeqStmt) error {
	sequence, err := c.resolveAltered(ast.ObjectType_OBJECT_SEQUENCE, statement.Sequence, nil)
	if err != nil {
		return c.skipMissing(statement.MissingOk, err)
	}
	options, err := mapOptions(statement.Options)
	if err != nil {
		return err
	}
	return updateObject(c, sequence.GetHeader().OID, func(sequence *catalog.Sequence) error { return c.applySequenceOptions(sequence, options) })
}

func (c *change) applySequenceOptions(sequence *catalog.Sequence, options map[string]*ast.DefElem) error {
	numbers := map[string]int64{}
	for name, option := range options {
		var err error
		switch name {
		case "increment", "minvalue", "maxvalue", "start", "restart", "cache":
			if option.Arg != nil {
				var value types.Value
				value, err = types.Int8.ParseText(getOptionText(option), nil)
				numbers[name] = value.Int()
			}
		case "cycle":
			sequence.Cycles, _ = strconv.ParseBool(getOptionText(option))
		case "as":
			err = c.resolveSequenceType(sequence, option.Arg.GetTypeName())
		case "owned_by":
			err = c.setSequenceOwner(sequence, parser.GetNames(option.Arg.GetList().GetItems()))
		case "logged", "unlogged":
		default:
			err = sqlerr.New(sqlerr.SyntaxError, "invalid sequence option %s", name)
		}
		if err != nil {
			return err
		}
	}
	set := func(name string, field *int64, fallback int64) {
		if number, hasArgument := numbers[name]; hasArgument {
			*field = number
		} else if options[name] != nil {
			*field = fallback
		}
	}
	set("increment", &sequence.Increment, 1)
	set("cache", &sequence.Cache, 1)
	minimum, maximum := sequence.Type.GetIntegerRange()
	if sequence.Increment > 0 {
		set("minvalue", &sequence.Minimum, 1)
		set("maxvalue", &sequence.Maximum, maximum)
		set("start", &sequence.Start, sequence.Minimum)
	} else {
		set("minvalue", &sequence.Minimum, minimum)
		set("maxvalue", &sequence.Maximum, -1)
		set("start", &sequence.Start, sequence.Maximum)
	}
	if err := checkSequence(sequence); err != nil {
		return err
	}
	switch {
	case options["restart"] != nil:
		var state catalog.SequenceState
		set("restart", &state.Value, sequence.Start)
		table.RestartSequence(sequence, state)
		return checkSequenceValue(sequence, "RESTART", state.Value)
	case options["minvalue"] != nil || options["maxvalue"] != nil || options["as"] != nil:
		return c.checkLastValue(sequence)
	}
	return nil
}

// checkLastValue checks the last value handed out against the new bounds of sequence.
func (c *change) checkLastValue(sequence *catalog.Sequence) error {
	counted := *sequence
	if current, exists := c.schema.GetObject(sequence.OID).(*catalog.Sequence); exists {
		if current.Minimum == sequence.Minimum && current.Maximum == sequence.Maximum {
			return nil
		} else if err := table.LockSequence(c.host, current); err != nil {
			return err
		}
		counted.Cache = current.Cache // the values were taken under that setting
	}
	state, isExact, err := c.host.GetSequences().ReleaseValues(c.host.GetContext(), &counted)
	if err != nil {
		return err
	}
	if !isExact && (sequence.Increment > 0 && state.Value > sequence.Maximum || sequence.Increment < 0 && state.Value < sequence.Minimum) {
		return sqlerr.NewUnsupported(`a MINVALUE or MAXVALUE of sequence "%s" that excludes values cached by a node`, sequence.Name).
			WithDetail("Values up to %d are allocated.", state.Value).WithHint("Add RESTART WITH, or call setval first.")
	}
	return checkSequenceValue(sequence, "RESTART", state.Value)
}

func (c *change) resolveSequenceType(sequence *catalog.Sequence, name *ast.TypeName) error {
	t, err := c.resolveType(name)
	if err != nil {
		return err
	}
	if !isSequenceType(t) {
		return sqlerr.New(sqlerr.InvalidParameterValue, "sequence type must be smallint, integer, or bigint")
	}
	setSequenceType(sequence, t)
	return nil
}

// setSequenceType also moves the bounds that were those of the old type.
func setSequenceType(sequence *catalog.Sequence, t *types.Type) {
	oldMinimum, oldMaximum := sequence.Type.GetIntegerRange()
	minimum, maximum := t.GetIntegerRange()
	if sequence.Type = t; sequence.Minimum == oldMinimum {
		sequence.Minimum = minimum
	}
	if sequence.Maximum == oldMaximum {
		sequence.Maximum = maximum
	}
}

func checkSequence(sequence *catalog.Sequence) error {
	minimum, maximum := sequence.Type.GetIntegerRange()
	switch typeName := sequence.Type.GetSQLName(); {
	case sequence.Increment == 0:
		return sqlerr.New(sqlerr.InvalidParameterValue, "INCREMENT must not be zero")
	case sequence.Maximum < minimum || sequence.Maximum > maximum:
		return sqlerr.New(sqlerr.InvalidParameterValue, "MAXVALUE (%d) is out of range for sequence data type %s", sequence.Maximum, typeName)
	case sequence.Minimum < minimum || sequence.Minimum > maximum:
		return sqlerr.New(sqlerr.InvalidParameterValue, "MINVALUE (%d) is out of range for sequence data type %s", sequence.Minimum, typeName)
	case sequence.Minimum >= sequence.Maximum:
		return sqlerr.New(sqlerr.InvalidParameterValue, "MINVALUE (%d) must be less than MAXVALUE (%d)", sequence.Minimum, sequence.Maximum)
	case sequence.Cache < 1:
		return sqlerr.New(sqlerr.InvalidParameterValue, "CACHE (%d) must be greater than zero", sequence.Cache)
	}
	return checkSequenceValue(sequence, "START", sequence.Start)
}

func checkSequenceValue(sequence *catalog.Sequence, option string, value int64) error {
	switch {
	case value < sequence.Minimum:
		return sqlerr.New(sqlerr.InvalidParameterValue, "%s value (%d) cannot be less than MINVALUE (%d)", option, value, sequence.Minimum)
	case value > sequence.Maximum:
		return sqlerr.New(sqlerr.InvalidParameterValue, "%s value (%d) cannot be greater than MAXVALUE (%d)", option, value, sequence.Maximum)
	}
	return nil
}

// setSequenceOwner implements OWNED BY.
func (c *change) setSequenceOwner(sequence *catalog.Sequence, names []string) error {
	if c.findIdentityColumn(sequence) != nil {
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot change ownership of identity sequence")
	}
	if len(names) == 1 {
		if sequence.OwnerTable, sequence.OwnerColumn = 0, 0; names[0] != "none" {
			return sqlerr.New(sqlerr.SyntaxError, "invalid OWNED BY option").WithHint("Specify OWNED BY table.column or OWNED BY NONE.")
		}
		return nil
	}
	owner, err := c.resolveTable(newRangeVar(names[:len(names)-1]), 0)
	if err != nil {
		return err
	}
	column := owner.FindColumn(names[len(names)-1])
	switch {
	case catalog.GetOwner(owner) != cmp.Or(sequence.Owner, c.access.Role.OID):
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "sequence must have same owner as table it is linked to")
	case owner.Schema != sequence.Schema:
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to")
	case column == nil:
		return newUndefinedColumnError(names[len(names)-1], owner.Name)
	}
	sequence.OwnerTable, sequence.OwnerColumn = owner.OID, column.ID
	return nil
}

// findIdentityColumn returns the identity column whose sequence this is, or nil.
func (c *change) findIdentityColumn(sequence *catalog.Sequence) *catalog.Column {
	if owner := c.schema.GetTable(sequence.OwnerTable); owner != nil {
		if column := owner.GetColumn(sequence.OwnerColumn); column != nil && column.Identity != catalog.NoIdentity && column.Sequence == sequence.OID {
			return column
		}
	}
	return nil
}

// listOwnedSequences returns the sequences owned by a column of a table, or by any if column is 0.
func (c *change) listOwnedSequences(owner types.OID, column row.ColumnID) []*catalog.Sequence {
	return slices.DeleteFunc(catalog.List[*catalog.Sequence](c.schema), func(sequence *catalog.Sequence) bool {
		return sequence.OwnerTable != owner || column != 0 && sequence.OwnerColumn != column
	})
}

func (c *change) updateOwnedSequences(owner types.OID, modify func(sequence *catalog.Sequence) error) error {
	for _, sequence := range c.listOwnedSequences(owner, 0) {
		if err := updateObject(c, sequence.OID, modify); err != nil {
			return err
		}
	}
	return nil
}
