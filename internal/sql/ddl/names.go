package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// nameWriter rewrites the names in a syntax tree, so that they resolve with path to the objects that bindings reports. It
// resolves no name itself.
type nameWriter struct {
	root     *ast.Node
	bindings *catalog.Bindings
	// target holds the objects under their new names.
	target *catalog.Catalog
	// path is catalog.StoredSearchPath, or nil to qualify every name.
	path catalog.SearchPath
	// citextPath lists the schemas in which a regtype constant of citext stays unqualified although path is nil.
	citextPath catalog.SearchPath
	// replacedNames lists the former names of functions, types and rows, from which a select list derives column names.
	replacedNames []string
}

// IsSystemFunctionName reports whether an unqualified call of name can mean a function that is not user-defined.
func IsSystemFunctionName(name string) bool {
	return builtin.IsPostgresFunction(name) || types.LookupName(name) != nil || len(pgcatalog.FindFunctions("", name)) > 0
}

// getName returns the new name of object. schema is empty if path reaches it and isHidden does not hold for name.
func (w *nameWriter) getName(object catalog.Object, isHidden func(name string) bool) (schema, name string) {
	header := w.target.GetObject(object.GetHeader().OID).GetHeader()
	if schema = w.target.GetSchemaName(header.Schema); slices.Contains(w.path, schema) && !isHidden(header.Name) {
		schema = ""
	}
	return schema, header.Name
}

// replaceName sets a dotted name to the result of getName.
func (w *nameWriter) replaceName(names *[]*ast.Node, object catalog.Object, isHidden func(name string) bool) {
	oldName := getLastName(*names)
	if *names = newNameNodes(w.getName(object, isHidden)); getLastName(*names) != oldName {
		w.replacedNames = append(w.replacedNames, oldName)
	}
}

func (w *nameWriter) rewriteNames() error {
	if err := w.rewriteQualifiers(); err != nil {
		return err
	}
	w.rewriteRelations()
	w.rewriteCalls()
	w.rewriteTypes()
	w.rewriteLiterals()
	for _, node := range listNodes[*ast.Node](w.root) {
		// A column that is added later would hide the name of an argument.
		if number := w.bindings.Arguments[node.GetColumnRef()]; number != 0 {
			w.replacedNames = append(w.replacedNames, getLastName(node.GetColumnRef().Fields))
			node.Node = &ast.Node_ParamRef{ParamRef: &ast.ParamRef{Number: int32(number)}}
		}
	}
	for target, name := range w.bindings.OutputNames {
		if slices.Contains(w.replacedNames, name) && getLastName(target.Val.GetColumnRef().GetFields()) != name {
			target.Name = name
		}
	}
	return nil
}

// rewriteQualifiers removes the schemas from column references, because a renamed or projected relation has only an alias. A
// relation that only its schema distinguishes from another gets a new alias.
func (w *nameWriter) rewriteQualifiers() error {
	isDistinguished := map[catalog.Object]bool{}
	for _, reference := range listNodes[*ast.ColumnRef](w.root) {
		relation := w.bindings.Qualifiers[reference]
		if relation == nil || len(reference.Fields) <= 2 {
			continue
		}
		if !isDistinguished[relation] {
			if err := w.distinguishRelation(relation); err != nil {
				return err
			}
		}
		reference.Fields, isDistinguished[relation] = reference.Fields[len(reference.Fields)-2:], true
	}
	return nil
}

func (w *nameWriter) distinguishRelation(relation catalog.Object) error {
	var otherNames, columnNames []string
	_ = visitTree(w.root, func(message proto.Message) error {
		switch message := message.(type) {
		case *ast.RangeVar:
			if bound := w.bindings.Relations[message]; message.Alias == nil && bound != relation && (bound != nil || w.bindings.SystemSchemas[message] != "") {
				otherNames = append(otherNames, message.Relname)
			}
		case *ast.CommonTableExpr:
			otherNames = append(otherNames, message.Ctename)
		case *ast.OnConflictClause:
			otherNames = append(otherNames, "excluded")
		case *ast.Alias:
			otherNames = append(otherNames, message.Aliasname)
		case *ast.FuncCall:
			otherNames = append(otherNames, getLastName(message.Funcname))
		case *ast.ColumnRef:
			columnNames = append(columnNames, getLastName(message.Fields))
		}
		return nil
	})
	name := relation.GetHeader().Name
	if !slices.Contains(otherNames, name) {
		return nil
	}
	for _, clause := range listNodes[*ast.LockingClause](w.root) {
		if slices.ContainsFunc(clause.LockedRels, func(locked *ast.Node) bool { return locked.GetRangeVar().Relname == name }) {
			return sqlerr.NewUnsupported(`storing a query that locks one of several relations named "%s"`, name).WithHint("Give each relation a distinct alias.")
		}
	}
	alias := chooseName(name, nil, "alias", func(alias string) bool {
		return slices.Contains(otherNames, alias) || slices.Contains(columnNames, alias)
	})
	for syntax, bound := range w.bindings.Relations {
		if bound == relation && syntax.Alias == nil {
			syntax.Alias = &ast.Alias{Aliasname: alias}
		}
	}
	for reference, bound := range w.bindings.Qualifiers {
		if bound == relation {
			reference.Fields[max(len(reference.Fields)-2, 0)] = oliphant.MakeStrNode(alias)
		}
	}
	w.replacedNames = append(w.replacedNames, name)
	return nil
}

func (w *nameWriter) rewriteRelations() {
	queries := listNodes[*ast.CommonTableExpr](w.root)
	isHidden := func(name string) bool {
		return pgcatalog.FindTable(nil, "", name) != nil || slices.ContainsFunc(queries, func(query *ast.CommonTableExpr) bool { return query.Ctename == name })
	}
	for syntax, relation := range w.bindings.Relations {
		oldName := syntax.Relname
		if syntax.Schemaname, syntax.Relname = w.getName(relation, isHidden); syntax.Alias == nil && syntax.Relname != oldName {
			syntax.Alias = &ast.Alias{Aliasname: oldName}
		}
	}
	for syntax, index := range w.bindings.Constraints {
		syntax.Conname = w.target.GetObject(index.OID).GetHeader().Name
	}
	for syntax, schema := range w.bindings.SystemSchemas {
		syntax.Schemaname = schema
	}
}

func (w *nameWriter) rewriteCalls() {
	for _, item := range listNodes[*ast.RangeFunction](w.root) {
		function := w.bindings.Calls[item.Functions[0].GetList().Items[0].GetFuncCall()]
		if function != nil && item.Alias == nil && w.target.GetObject(function.OID).GetHeader().Name != function.Name {
			item.Alias = &ast.Alias{Aliasname: function.Name}
		}
	}
	var definedNames []string
	for call, function := range w.bindings.Calls {
		w.replaceName(&call.Funcname, function, IsSystemFunctionName)
		definedNames = append(definedNames, getLastName(call.Funcname))
	}
	for _, call := range listNodes[*ast.FuncCall](w.root) {
		if w.bindings.Calls[call] != nil {
			continue
		}
		if w.bindings.CitextOperators[call.Location] != nil {
			if call.Funcname = removeExtensionSchema(call.Funcname); builtin.HasCaselessOverload(getLastName(call.Funcname)) {
				continue // pg_catalog has only the overload for text.
			}
		}
		if slices.Contains(definedNames, getLastName(call.Funcname)) && len(call.Funcname) == 1 {
			call.Funcname = newNameNodes("pg_catalog", getLastName(call.Funcname))
		}
	}
	for _, operation := range listNodes[*ast.A_Expr](w.root) {
		operation.Name = removeExtensionSchema(operation.Name)
	}
	for _, link := range listNodes[*ast.SubLink](w.root) {
		link.OperName = removeExtensionSchema(link.OperName)
	}
}

// removeExtensionSchema takes the name of a built-in function or operator. The schema of citext can be renamed.
func removeExtensionSchema(name []*ast.Node) []*ast.Node {
	if len(name) == 2 && !slices.Contains([]string{"pg_catalog", "information_schema"}, getLastName(name[:1])) {
		return name[1:]
	}
	return name
}

func (w *nameWriter) rewriteTypes() {
	for syntax, t := range w.bindings.Types {
		if owner := w.target.GetTypeOwner(t); owner != nil {
			w.replaceName(&syntax.Names, owner, func(name string) bool {
				return w.target.FindType(nil, "", name) != nil || types.IsUnimplementedName(name)
			})
			if t.Element != nil && t.Domain == 0 {
				syntax.ArrayBounds = []*ast.Node{oliphant.MakeIntNode(-1)}
			}
		}
	}
}

// rewriteLiterals rewrites the constants that name an object or an enum label.
func (w *nameWriter) rewriteLiterals() {
	environment := resolvingEnvironment{Resolver: pgcatalog.Resolver{Catalog: w.target, Path: w.path}, citextPath: w.citextPath}
	for syntax, literal := range w.bindings.Literals {
		if len(listNamedObjects(w.target, literal)) > 0 || literal.Type.Is(types.RegClass) {
			current := w.target.GetType(literal.Type.GetDeclaredOID())
			syntax.Sval = current.FormatText(retypeRecords(current, literal.Value), environment)
		} else if literal.Type.Is(types.Bool) {
			syntax.Sval = strconv.FormatBool(literal.Value.Bool()) // The deparser does not preserve 't'::boolean.
		}
	}
}

// retypeRecords returns value, or its elements, as records of t. A record is formatted with the labels of the type that it holds.
func retypeRecords(t *types.Type, value types.Value) types.Value {
	switch {
	case value.IsNull() || cmp.Or(t.Element, t).Fields == nil:
		return value
	case t.Element != nil:
		value, _ = value.Array().MapElements(func(element types.Value) (types.Value, error) { return retypeRecords(t.Element, element), nil })
		return value
	}
	return types.NewRecord(t, value.Elements())
}

// resolvingEnvironment formats the names of objects, which needs no clock.
type resolvingEnvironment struct {
	types.Environment
	pgcatalog.Resolver
	// citextPath is nameWriter.citextPath.
	citextPath catalog.SearchPath
}

func (resolvingEnvironment) GetTimeZone() *time.Location { return time.UTC }

// FormatBuiltinType implements types.BuiltinTypeNamer. Where every name is qualified, citext has the schema of its extension,
// unless citextPath reaches it.
func (e resolvingEnvironment) FormatBuiltinType(t *types.Type) string {
	if e.Path == nil && cmp.Or(t.Element, t).Is(types.Citext) {
		resolver := e.Resolver
		resolver.Path = e.citextPath
		return cmp.Or(resolver.LookupObjectName(types.RegType, t.OID), t.GetSQLName())
	}
	return t.GetSQLName()
}

// listNamedObjects returns the enums of literal and of its fields, and the objects that they name through a type such as regclass.
func listNamedObjects(schema *catalog.Catalog, literal catalog.Literal) (objects []catalog.Object) {
	t, values := cmp.Or(literal.Type.Element, literal.Type), []types.Value{literal.Value}
	if literal.Type.Element != nil {
		values = literal.Value.Elements()
	}
	for _, value := range values {
		switch {
		case value.IsNull():
		case t.Fields != nil:
			for index, field := range value.Elements() {
				objects = append(objects, listNamedObjects(schema, catalog.Literal{Type: t.Fields[index].Type, Value: field})...)
			}
		case t.Category == types.CategoryEnum:
			objects = append(objects, schema.GetObject(t.OID))
		case t.Is(types.RegClass), t.Is(types.RegProc), t.Is(types.RegProcedure), t.Is(types.RegNamespace):
			objects = append(objects, schema.GetObject(types.OID(value.Int())))
		case t.Is(types.RegType) && schema.GetType(types.OID(value.Int())) != nil:
			objects = append(objects, schema.GetTypeOwner(schema.GetType(types.OID(value.Int()))))
		}
	}
	return slices.DeleteFunc(objects, func(object catalog.Object) bool { return object == nil })
}
