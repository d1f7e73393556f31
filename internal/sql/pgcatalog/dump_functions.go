package pgcatalog

import (
	"strings"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// defineDumpFunctions adds the functions that only tools such as pg_dump call.
func (r registry) defineDumpFunctions() {
	kinds := map[string]string{"r": "table", "s": "sequence", "f": "function", "n": "schema", "d": "database", "T": "type", "l": "type"}
	r.define("acldefault", types.Text.GetArrayType(), func(c call) any {
		return c.formatGrants(catalog.NewDefaultGrants(kinds[c.arguments[0].Text()], c.getOID(1)), c.getOID(1))
	}, "char oid")
	r.defineSet("pg_options_to_table", types.Text.GetArrayType(), splitOptions, types.Field{Name: "option_name", Type: types.Text},
		types.Field{Name: "option_value", Type: types.Text})
	r.defineSet("pg_get_sequence_data", types.RegClass, getSequenceData, types.Field{Name: "last_value", Type: types.Int8},
		types.Field{Name: "is_called", Type: types.Bool})
}

// defineSet adds a set-returning function with one argument, or with none if argument is nil.
func (r registry) defineSet(name string, argument *types.Type, implement builtin.SetFunction, fields ...types.Field) {
	var arguments []*types.Type
	if argument != nil {
		arguments = append(arguments, argument)
	}
	r[name] = append(r[name], &builtin.Function{
		Name: name, Arguments: arguments, Result: types.NewRecordType(fields), Columns: fields, Strict: true,
		Volatility: builtin.Stable, CallSet: implement,
	})
}

func splitOptions(_ builtin.Session, arguments []types.Value, emit func(row []types.Value) error) error {
	for _, option := range arguments[0].Elements() {
		name, value, hasValue := strings.Cut(option.Text(), "=")
		if err := emit([]types.Value{types.NewText(name), convertValue(types.Text, chooseValue(hasValue, value, nil))}); err != nil {
			return err
		}
	}
	return nil
}

func getSequenceData(session builtin.Session, arguments []types.Value, emit func(row []types.Value) error) error {
	host := session.(Host)
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	sequence, isSequence := schema.GetObject(types.OID(arguments[0].Int())).(*catalog.Sequence)
	if !isSequence || !host.GetAccess().HasAny(sequence, catalog.Select) {
		return emit([]types.Value{types.Null, types.Null})
	}
	state, err := host.GetSequences().GetState(host.GetContext(), sequence)
	if err != nil {
		return err
	}
	return emit([]types.Value{types.NewInt(state.Value), types.NewBool(state.IsCalled)})
}
