package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// Versions up to 3 matched case in a call with a later argument of type citext, and ignored the interval fields of a domain in
// arguments and arrays. This file finds the definitions with those constructs. It needs evidence, because a generated value that
// is computed again with a replaced routine, or in another time zone, cannot be restored.

// hasNewResults reports whether definition, or a routine that it can call, has such a construct.
func (c *change) hasNewResults(definition catalog.Definition) bool {
	isChanged, isIntervalDomain := c.bindsChangedConstruct(definition), func(domain *catalog.Domain) bool { return domain.Type.HasIntervalDomain() }
	if isChanged || c.schema.GetTypeOwner(types.Citext) == nil && !slices.ContainsFunc(catalog.List[*catalog.Domain](c.schema), isIntervalDomain) {
		return isChanged
	}
	for _, oid := range definition.Dependencies {
		if function, isFunction := c.schema.GetObject(oid).(*catalog.Function); isFunction {
			sources, _ := c.schema.ListReachableWithPath(function, getUpgradePath(c.schema, function))
			isChanged = isChanged || slices.ContainsFunc(sources, c.hasChangedConstruct)
		}
	}
	return isChanged
}

// hasChangedConstruct examines the own text of source, if that is a routine or a view.
func (c *change) hasChangedConstruct(source any) bool {
	switch source := source.(type) {
	case *catalog.View:
		return c.bindsChangedConstruct(source.GetQuery())
	case *catalog.Function:
		return slices.ContainsFunc(catalog.ListDefinitions(source), c.bindsChangedConstruct) || source.StandardBody == nil && c.spellsChangedConstruct(source)
	}
	return false
}

func (c *change) bindsChangedConstruct(definition catalog.Definition) bool {
	root, bindings, err := bindText(c.host, c.schema, definition)
	if err != nil {
		return false // Every use of the definition reports the error.
	}
	for syntax, literal := range bindings.Literals {
		if dependsOnIntervalFields(syntax.Sval, literal.Type) {
			return true
		}
	}
	return slices.ContainsFunc(listNodes[*ast.FuncCall](root), func(call *ast.FuncCall) bool {
		return bindings.CitextOperators[call.Location] != nil && builtin.HasCaselessOverload(getLastName(call.Funcname))
	})
}

// spellsChangedConstruct examines the tokens of a quoted body, with the types of the objects that it names.
func (c *change) spellsChangedConstruct(function *catalog.Function) bool {
	var usedTypes []*types.Type
	for _, source := range append(c.schema.ListReachable(function.Body), function) {
		if object, isObject := source.(catalog.Object); isObject {
			usedTypes = append(usedTypes, cmp.Or(catalog.GetDefinedType(object), types.Void))
			for _, typed := range catalog.ListTyped(object) {
				for _, field := range append(slices.Clip(typed.Type.Fields), types.Field{Type: typed.Type}) {
					usedTypes = append(usedTypes, field.Type)
				}
			}
		}
	}
	hasCaselessCall := slices.ContainsFunc(parser.ListCallsOnUntypedLiterals(function.Body), builtin.HasCaselessOverload)
	constants := parser.ListStringConstants(function.Body)
	return slices.ContainsFunc(usedTypes, func(t *types.Type) bool {
		t = cmp.Or(t.Element, t)
		return hasCaselessCall && t.Is(types.Citext) || t.HasIntervalDomain() && slices.ContainsFunc(constants, func(text string) bool {
			return dependsOnIntervalFields(text, t) || dependsOnIntervalFields(text, t.GetArrayType())
		})
	})
}

// dependsOnIntervalFields reports whether t is an interval domain, or an array of one, whose fields decide a unit in text.
func dependsOnIntervalFields(text string, t *types.Type) bool {
	if !t.HasIntervalDomain() {
		return false
	}
	plainType := types.Interval
	if t.Element != nil {
		plainType = plainType.GetArrayType()
	}
	plain, err := plainType.ParseText(text, nil)
	if err != nil {
		return false // No row was stored with it.
	}
	former, formerErr := t.ParseText(plainType.FormatText(plain, nil), nil)
	current, err := t.ParseText(text, nil)
	return err == nil && formerErr == nil && types.Compare(former, current) != 0
}
