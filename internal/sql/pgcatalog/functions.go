package pgcatalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// FindFunctions returns the overloads of a catalog function, such as format_type, as further candidates
// for builtin.ResolveFunction. schema may be empty.
func FindFunctions(schema, name string) []*builtin.Function {
	if schema == "information_schema" {
		name = schema + "." + name
	} else if schema != "" && schema != "pg_catalog" {
		return nil
	}
	return getRegistry()[name]
}

type registry map[string][]*builtin.Function

// call is one call of a catalog function.
type call struct {
	Resolver
	arguments   []types.Value
	sessionRole types.OID
}

// getArgument returns NULL for an omitted argument.
func (c call) getArgument(position int) types.Value {
	if position < len(c.arguments) {
		return c.arguments[position]
	}
	return types.Null
}

func (c call) getOID(position int) types.OID { return types.OID(c.arguments[position].Int()) }

func (c call) getObject() catalog.Object { return c.Catalog.GetObject(c.getOID(0)) }

// implementation returns a value for convertValue, or an error.
type implementation func(c call) any

func (implement implementation) evaluate(host Host, result *types.Type, arguments []types.Value) (types.Value, error) {
	resolver, err := newResolver(host)
	if err != nil {
		return types.Null, err
	}
	value := implement(call{resolver, arguments, host.GetSessionRole()})
	if err, isError := value.(error); isError {
		return types.Null, err
	}
	return convertValue(result, value), nil
}

// MaxRetainedBytes bounds the values that one argument of Host.UseCatalogResult keeps.
const MaxRetainedBytes = 4 << 10

// evaluateRepeatably is evaluate that makes the transaction depend only on the result.
func (implement implementation) evaluateRepeatably(host Host, result *types.Type, arguments []types.Value) (types.Value, error) {
	value, err := implement.evaluate(host, result, arguments)
	retained := types.NewArray(append(slices.Clone(arguments), value))
	if err != nil || retained.GetSize() > MaxRetainedBytes {
		host.UseWholeCatalog()
		return value, err
	}
	values, last := retained.Clone().Elements(), len(arguments)
	host.UseCatalogResult(func(later Host) bool {
		laterValue, err := implement.evaluate(later, result, values[:last])
		return err == nil && FormatComparable(result, laterValue) == FormatComparable(result, values[last])
	})
	return value, nil
}

// reportedSettings maps a function to the setting whose value it returns. A call reads that, so that a buffered cursor notices a change.
var reportedSettings = map[string]string{
	"current_user": "role", "current_role": "role", "user": "role", "current_schema": "search_path", "current_schemas": "search_path",
}

// define adds a strict, stable function with one overload per signature, which lists argument types. implement may be called again
// after a schema change, so it must have no side effects.
func (r registry) define(name string, result *types.Type, implement implementation, signatures ...string) {
	setting := reportedSettings[name]
	r.addOverloads(name, result, signatures, func(host Host, arguments []types.Value) (types.Value, error) {
		if setting != "" {
			host.GetSetting(setting)
		}
		return implement.evaluateRepeatably(host, result, arguments)
	})
}

// defineUnrepeatable is define for a function that has side effects, or reads more than the catalog.
func (r registry) defineUnrepeatable(name string, result *types.Type, implement implementation, signatures ...string) {
	r.addOverloads(name, result, signatures, func(host Host, arguments []types.Value) (types.Value, error) {
		host.UseWholeCatalog()
		return implement.evaluate(host, result, arguments)
	})
}

func (r registry) addOverloads(name string, result *types.Type, signatures []string, evaluate func(Host, []types.Value) (types.Value, error)) {
	for _, signature := range signatures {
		function := &builtin.Function{Name: name, Result: result, Strict: name != "format_type", Volatility: builtin.Stable}
		for _, typeName := range strings.Fields(signature) {
			function.Arguments = append(function.Arguments, types.LookupName(typeName))
		}
		function.Call = func(session builtin.Session, arguments []types.Value) (types.Value, error) {
			host, ok := session.(Host)
			if !ok {
				return types.Null, sqlerr.NewUnsupported("%s in this context", name)
			}
			return evaluate(host, arguments)
		}
		r[name] = append(r[name], function)
	}
}

// withObject returns NULL unless the first argument is the OID of a T.
func withObject[T catalog.Object](implement func(c call, object T) any) implementation {
	return func(c call) any {
		if object, ok := c.getObject().(T); ok {
			return implement(c, object)
		}
		return nil
	}
}

func returnConstant(value any) implementation { return func(call) any { return value } }

var getRegistry = sync.OnceValue(func() registry {
	r := registry{table.SplitFunction.Name: {table.SplitFunction}}
	r.defineDefinitions()
	r.defineNames()
	r.defineComments()
	r.defineRoleFunctions()
	r.defineConstantFunctions()
	r.defineSetFunctions()
	r.defineSizeFunctions()
	r.defineSessionFunctions()
	r.defineDumpFunctions()
	r.defineKeywordFunction()
	r.definePublicationFunctions()
	r.defineReplicationFunctions()
	return r
})

func (r registry) defineDefinitions() {
	r.define("format_type", types.Text, formatTypeCall, "oid int4")
	r.define("pg_get_expr", types.Text, func(c call) any {
		if !c.getArgument(2).Bool() {
			return c.arguments[0].Text()
		}
		return printer{Resolver: c.Resolver, table: c.Catalog.GetTable(c.getOID(1)), isPretty: true}.formatText(c.arguments[0].Text())
	}, "text oid", "text oid bool")
	r.define("pg_get_indexdef", types.Text, withObject(func(c call, index *catalog.Index) any {
		if column := c.getArgument(1); !column.IsNull() && column.Int() != 0 {
			return c.formatIndexColumn(index, int(column.Int())-1, c.arguments[2].Bool())
		}
		return c.formatIndex(index, c.getArgument(2).Bool())
	}), "oid", "oid int4 bool")
	r.define("pg_get_constraintdef", types.Text, func(c call) any {
		if found := c.findConstraint(c.getOID(0)); found != nil {
			return c.formatConstraint(found, c.getArgument(1).Bool())
		}
		return c.formatDomainConstraint(c.getOID(0), c.getArgument(1).Bool())
	}, "oid", "oid bool")
	getView := withObject(func(c call, view *catalog.View) any { return c.formatView(view) })
	r.define("pg_get_viewdef", types.Text, getView, "oid", "oid bool", "oid int4")
	r.define("pg_get_viewdef", types.Text, withRelationName(getView), "text", "text bool")
	for name, format := range map[string]func(c call, function *catalog.Function) any{
		"pg_get_function_sqlbody":            func(c call, function *catalog.Function) any { return getOptional(c.formatStandardBody(function)) },
		"pg_get_functiondef":                 func(c call, function *catalog.Function) any { return c.formatFunction(function) },
		"pg_get_function_result":             func(c call, function *catalog.Function) any { return getOptional(c.formatResult(function)) },
		"pg_get_function_arguments":          func(c call, function *catalog.Function) any { return c.formatArguments(function, false, true) },
		"pg_get_function_identity_arguments": func(c call, function *catalog.Function) any { return c.formatArguments(function, false, false) },
	} {
		r.define(name, types.Text, withObject(format), "oid")
	}
	r.define("pg_get_triggerdef", types.Text, getTriggerDefinition, "oid", "oid bool")
	r.define("pg_get_serial_sequence", types.Text, withRelationName(withObject(getSerialSequence)), "text text")
}

// withRelationName replaces the first argument, the name of a relation, by its OID.
func withRelationName(implement implementation) implementation {
	return func(c call) any {
		oid, err := c.LookupObjectID(types.RegClass, c.arguments[0].Text())
		if err != nil {
			return err
		}
		c.arguments = slices.Concat([]types.Value{types.NewInt(int64(oid))}, c.arguments[1:])
		return implement(c)
	}
}

func formatTypeCall(c call) any {
	if c.arguments[0].IsNull() {
		return nil
	}
	t, modifier := c.Catalog.GetType(c.getOID(0)), c.arguments[1]
	switch {
	case t == nil:
		return chooseValue(c.getOID(0) == 0, "-", "???")
	case modifier.IsNull():
		if c.Catalog.GetTypeOwner(t) == nil {
			return t.GetSQLName()
		}
	case modifier.Int() >= 0:
		t = t.WithModifier(int32(modifier.Int()))
	}
	return c.formatType(t)
}

func getSerialSequence(c call, owner *catalog.Table) any {
	column := owner.FindColumn(c.arguments[1].Text())
	if column == nil {
		return sqlerr.New(sqlerr.UndefinedColumn, `column "%s" of relation "%s" does not exist`, c.arguments[1].Text(), owner.Name)
	}
	for _, sequence := range catalog.List[*catalog.Sequence](c.Catalog) {
		if sequence.OwnerTable == owner.OID && sequence.OwnerColumn == column.ID {
			return c.formatQualifiedName(&sequence.Header)
		}
	}
	return nil
}

func (r registry) defineNames() {
	isVisible := withObject(func(c call, object catalog.Object) any { return c.Catalog.IsVisible(c.Path, object) })
	r.define("pg_function_is_visible", types.Bool, isVisible, "oid")
	r.define("pg_table_is_visible", types.Bool, func(c call) any {
		if table := findTableByOID(c.getOID(0)); table != nil {
			return FindVisibleTable(c.Catalog, c.Path, "", table.Name) == table
		}
		return isVisible(c)
	}, "oid")
	r.define("pg_type_is_visible", types.Bool, func(c call) any {
		t := c.Catalog.GetType(c.getOID(0))
		if t == nil {
			return nil
		}
		owner := c.Catalog.GetTypeOwner(t)
		return owner == nil || c.Catalog.FindType(c.Path, "", owner.GetHeader().Name) == catalog.GetDefinedType(owner)
	}, "oid")
	r.define("pg_get_userbyid", types.Name, func(c call) any {
		return cmp.Or(c.Catalog.GetRoleName(c.getOID(0)), "unknown (OID="+strconv.Itoa(int(c.getOID(0)))+")")
	}, "oid")
	for _, aliasType := range []*types.Type{types.RegClass, types.RegType, types.RegProc, types.RegNamespace, types.RegRole} {
		r.define("to_"+aliasType.Name, aliasType, func(c call) any {
			oid, err := c.LookupObjectID(aliasType, c.arguments[0].Text())
			return chooseValue(err == nil, oid, nil)
		}, "text")
	}
	r.define("pg_my_temp_schema", types.ObjectID, func(c call) any {
		if schema := c.Catalog.FindTemporarySchema(c.Path); schema != nil {
			return schema.OID
		}
		return 0
	}, "")
	r.define("pg_is_other_temp_schema", types.Bool, func(c call) any { return c.isOtherTemporarySchema(c.getOID(0)) }, "oid")
	r.define("current_schema", types.Name, func(c call) any {
		if schemas := c.listSchemas(false); len(schemas) > 0 {
			return schemas[0]
		}
		return nil
	}, "")
	r.define("current_schemas", types.Name.GetArrayType(), func(c call) any {
		names := c.listSchemas(c.arguments[0].Bool())
		return chooseValue(names == nil, types.NewArray(nil), names)
	}, "bool")
}

func (r Resolver) isOtherTemporarySchema(oid types.OID) bool {
	return r.Catalog.IsTemporary(oid) && !slices.Contains(r.Path, r.Catalog.GetSchemaName(oid))
}

// listSchemas returns the schemas of the search path that exist.
func (r Resolver) listSchemas(includesImplicit bool) []string {
	var names []string
	if includesImplicit && !slices.Contains(r.Path, "pg_catalog") {
		names = append(names, "pg_catalog")
	}
	for _, name := range r.Path {
		if schema := r.Catalog.FindSchema(name); schema != nil && (includesImplicit || schema.Session == nil) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (r registry) defineComments() {
	findComment := func(c call, class string, column int64) any {
		for _, d := range c.listDescriptions() {
			if d.oid == c.getOID(0) && int64(d.column) == column && (class == "" || class == d.class) {
				return d.text
			}
		}
		return nil
	}
	r.define("obj_description", types.Text, func(c call) any { return findComment(c, c.getArgument(1).Text(), 0) }, "oid", "oid name")
	r.define("col_description", types.Text, func(c call) any { return findComment(c, "pg_class", c.arguments[1].Int()) }, "oid int4")
}

// defineConstantFunctions adds the functions about kinds of object that Spate does not have.
func (r registry) defineConstantFunctions() {
	for _, name := range strings.Fields("pg_get_ruledef pg_get_partkeydef pg_get_statisticsobjdef pg_get_statisticsobjdef_columns") {
		r.define(name, types.Text, returnConstant(nil), "oid", "oid bool")
	}
	r.define("pg_tablespace_location", types.Text, returnConstant(""), "oid")
	r.define("pg_size_pretty", types.Text, formatSize, "int8")
	r.define("shobj_description", types.Text, withObject(func(_ call, database *catalog.Database) any { return getOptional(database.Comment) }), "oid name")
	r.define("pg_is_in_recovery", types.Bool, returnConstant(false), "")
	r.define("pg_collation_is_visible", types.Bool, returnConstant(true), "oid")
	r.define("pg_encoding_to_char", types.Name, func(c call) any {
		return chooseValue(c.arguments[0].Int() == utf8Encoding, "UTF8", sqlerr.NewUnsupported("encoding %d", c.arguments[0].Int()))
	}, "int4")
}

// formatSize is pg_size_pretty.
func formatSize(c call) any {
	size := c.arguments[0].Int()
	if size > -10<<10 && size < 10<<10 {
		return strconv.FormatInt(size, 10) + " bytes"
	}
	units, halfUnits := []string{"kB", "MB", "GB", "TB", "PB"}, size/512
	for len(units) > 1 && max(halfUnits, -halfUnits) >= 20<<10-1 {
		units, halfUnits = units[1:], halfUnits/1024
	}
	return strconv.FormatInt(halfUnits/2+halfUnits%2, 10) + " " + units[0]
}

func (r registry) defineSetFunctions() {
	// No table is a declarative partition.
	r["pg_partition_ancestors"] = []*builtin.Function{{
		Name: "pg_partition_ancestors", Arguments: []*types.Type{types.RegClass}, Result: types.RegClass, Strict: true,
		CallSet: func(builtin.Session, []types.Value, func([]types.Value) error) error { return nil },
	}}
	extensionFields := []types.Field{{Name: "name", Type: types.Name}, {Name: "default_version", Type: types.Text}, {Name: "comment", Type: types.Text}}
	r["pg_available_extensions"] = []*builtin.Function{{
		Name: "pg_available_extensions", Result: types.NewRecordType(extensionFields), Columns: extensionFields,
		CallSet: func(_ builtin.Session, _ []types.Value, emit func([]types.Value) error) error {
			for _, available := range catalog.AvailableExtensions {
				if err := emit([]types.Value{types.NewText(available.Name), types.NewText(available.Version), types.NewText(available.Comment)}); err != nil {
					return err
				}
			}
			return emit([]types.Value{types.NewText("plpgsql"), types.NewText("1.0"), types.NewText("PL/pgSQL procedural language")})
		},
	}}
	const name = "information_schema._pg_expandarray"
	for _, array := range []*types.Type{types.Int2Vector, types.OIDVector, types.Int2.GetArrayType(), types.ObjectID.GetArrayType()} {
		fields := []types.Field{{Name: "x", Type: array.Element}, {Name: "n", Type: types.Int4}}
		r[name] = append(r[name], &builtin.Function{
			Name: "_pg_expandarray", Arguments: []*types.Type{array}, Result: types.NewRecordType(fields), Columns: fields, Strict: true, CallSet: expandArray,
		})
	}
}

func expandArray(_ builtin.Session, arguments []types.Value, emit func(row []types.Value) error) error {
	for position, element := range arguments[0].Elements() {
		if err := emit([]types.Value{element, types.NewInt(int64(position + 1))}); err != nil {
			return err
		}
	}
	return nil
}
