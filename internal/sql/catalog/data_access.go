package catalog

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// A volatile routine sees the earlier rows of the statement that calls it, and can change them. The statement must know
// that when it is planned, also if it reaches the routine through a STABLE one, a view, a constraint or a default. A body
// resolves its names only when it runs, so the search takes each identifier for every object of that name.

// HasVolatileAccess reports whether a call of function can run a volatile routine that reads or writes a table.
func (c *Catalog) HasVolatileAccess(function *Function) bool { return c.findVolatileAccess(function) }

// ExpressionHasVolatileAccess is HasVolatileAccess for the evaluation of expression, which may be nil.
func (c *Catalog) ExpressionHasVolatileAccess(expression *Expression) bool {
	return expression != nil && c.findVolatileAccess(expression.Text)
}

// TypeHasVolatileAccess is HasVolatileAccess for the domain constraints of t.
func (c *Catalog) TypeHasVolatileAccess(t *types.Type) bool {
	for _, domain := range c.appendNestedDomains(nil, t) {
		if c.findVolatileAccess(domain) {
			return true
		}
	}
	return false
}

// TypeHasVolatileCall reports whether the domain constraints of t can call a volatile function. isVolatileBuiltin decides for the
// name of a function that is not in c.
func (c *Catalog) TypeHasVolatileCall(t *types.Type, isVolatileBuiltin func(name string) bool) bool {
	isVolatile := func(source any) bool {
		switch source := source.(type) {
		case *Function:
			return source.Volatility == builtin.Volatile
		case string:
			identifiers, _ := parser.ListIdentifiers(source)
			return c.MayRunDynamicSQL(source) || slices.ContainsFunc(identifiers, func(identifier parser.Identifier) bool {
				return identifier.IsCall && isVolatileBuiltin(identifier.Name)
			})
		}
		return false
	}
	return slices.ContainsFunc(c.appendNestedDomains(nil, t), func(domain any) bool { return slices.ContainsFunc(c.listReachableFrom(domain), isVolatile) })
}

// appendNestedDomains appends the domains of t, of its elements and of its fields. A row type is represented by its relation.
func (c *Catalog) appendNestedDomains(sources []any, t *types.Type) []any {
	if t.Domain != 0 {
		return append(sources, c.objects[t.Domain])
	}
	if t.Element != nil {
		return c.appendNestedDomains(sources, t.Element)
	}
	if t.Category == types.CategoryComposite {
		return append(sources, c.GetTypeOwner(t))
	}
	for _, field := range t.Fields {
		sources = c.appendNestedDomains(sources, field.Type)
	}
	return sources
}

// accessStep is a state of the search.
type accessStep struct {
	// source is an Object, or SQL or PL/pgSQL text.
	source any
	// isVolatile is set below a volatile routine.
	isVolatile bool
}

func (c *Catalog) findVolatileAccess(source any) bool {
	first := accessStep{source: source}
	isFound, _ := Memoize(c, first, func() (bool, error) {
		isVisited := map[accessStep]bool{first: true}
		for pending := []accessStep{first}; len(pending) > 0; pending = pending[1:] {
			step := pending[0]
			if function, isFunction := step.source.(*Function); isFunction && function.Volatility == builtin.Volatile {
				step.isVolatile = true
			}
			reached, isComplete := c.listReached(step.source)
			if _, isTable := step.source.(*Table); !isComplete || isTable && step.isVolatile {
				return true, nil
			}
			for _, source := range reached {
				if next := (accessStep{source, step.isVolatile}); !isVisited[next] {
					isVisited[next], pending = true, append(pending, next)
				}
			}
		}
		return false, nil
	})
	return isFound
}

// ListReachable returns text, and the objects and texts that it can use other than through dynamic SQL.
func (c *Catalog) ListReachable(text string) []any { return c.listReachableFrom(text) }

func (c *Catalog) listReachableFrom(root any) []any {
	return listTransitively(root, func(source any) []any {
		reached, _ := c.listReached(source)
		return reached
	})
}

// MayDependOnSearchPath reports whether index can call a quoted body in which the writer's search path can give a name two meanings.
func (c *Catalog) MayDependOnSearchPath(index *Index) bool {
	isAmbiguous := func(source any) bool {
		function, isFunction := source.(*Function)
		if !isFunction || function.StandardBody != nil || function.SearchPath != nil {
			return false
		}
		named, isComplete := c.listNamedObjects(function.Body)
		schemas := map[string]types.OID{}
		for _, object := range named {
			header := object.(Object).GetHeader()
			if schema, exists := schemas[header.Name]; exists && schema != header.Schema || builtin.IsPostgresFunction(header.Name) {
				return true
			}
			schemas[header.Name] = header.Schema
		}
		return !isComplete
	}
	return slices.ContainsFunc(index.ListExpressions(), func(expression *Expression) bool {
		return slices.ContainsFunc(c.ListReachable(expression.Text), isAmbiguous)
	})
}

// ListReachableWithPath is ListReachable for a call of function with path. It omits the objects that only share a name with a
// used one: those whose schema is in no search path and in no text. nestedPath has every schema that a trigger can inherit from the call.
func (c *Catalog) ListReachableWithPath(function *Function, path SearchPath) (_ []any, nestedPath SearchPath) {
	schemas := map[string]bool{}
	addSchemas := func(names ...string) {
		for _, name := range names {
			schemas[name] = true
		}
	}
	addSchemas(slices.Concat(path, StoredSearchPath)...)
	isPathUnknown := false
	for {
		schemaCount := len(schemas)
		sources := listTransitively(function, func(source any) []any {
			reached, _ := c.listReached(source)
			switch source := source.(type) {
			case *Function:
				addSchemas(source.SearchPath...)
				isPathUnknown = isPathUnknown || slices.Contains(source.SearchPath, userAlias)
				if source.IsSecurityDefiner {
					addSchemas(c.GetRoleName(source.Owner)) // $user
				}
			case string:
				isPathUnknown = isPathUnknown || pathChangePattern.MatchString(source)
				return slices.DeleteFunc(reached, func(named any) bool {
					if schema, isSchema := named.(*Schema); isSchema {
						addSchemas(schema.Name)
					}
					return !schemas[c.GetSchemaName(named.(Object).GetHeader().Schema)]
				})
			}
			return reached
		})
		if isPathUnknown {
			for _, schema := range List[*Schema](c) {
				addSchemas(schema.Name)
			}
			return c.ListReachable(function.Body), slices.Sorted(maps.Keys(schemas))
		} else if len(schemas) == schemaCount {
			return sources, slices.Sorted(maps.Keys(schemas))
		}
	}
}

// pathChangePattern matches a text that can change the search path, or the role that $user stands for.
var pathChangePattern = regexp.MustCompile(`(?i)search_path|'role'|\bset\s+(local\s+|session\s+)?(role|authorization)\b`)

func listTransitively(root any, listNext func(source any) []any) []any {
	sources, isVisited := []any{root}, map[any]bool{root: true}
	for next := 0; next < len(sources); next++ {
		for _, source := range listNext(sources[next]) {
			if !isVisited[source] {
				isVisited[source], sources = true, append(sources, source)
			}
		}
	}
	return sources
}

// MayRunDynamicSQL reports whether text can use objects that ListReachable omits.
func (c *Catalog) MayRunDynamicSQL(text string) bool {
	_, isComplete := c.listNamedObjects(text)
	return !isComplete
}

// MayNameObject reports whether an identifier of text may name object or its array type.
func (c *Catalog) MayNameObject(text string, object Object) bool {
	named, isComplete := c.listNamedObjects(text)
	return !isComplete || slices.Contains(named, any(object))
}

// listReached returns the objects and texts that source can use directly. isComplete is false if there may be others.
func (c *Catalog) listReached(source any) (reached []any, isComplete bool) {
	switch source := source.(type) {
	case string:
		return c.listNamedObjects(source)
	case *Function:
		reached = c.appendNestedDomains([]any{source.Body}, cmp.Or(source.Result.Type, types.Void))
		for _, argument := range source.Arguments {
			if reached = c.appendNestedDomains(reached, argument.Type); argument.Default != nil {
				reached = append(reached, argument.Default.Text)
			}
		}
	case *Domain:
		reached = c.appendNestedDomains(nil, source.Base.Type)
		for _, check := range source.Checks {
			reached = append(reached, check.Expression.Text)
		}
	case *View:
		reached = []any{source.Query.Text}
	case *Table, *Composite:
		for _, field := range GetDefinedType(source.(Object)).Fields {
			reached = c.appendNestedDomains(reached, field.Type)
		}
	}
	return reached, true
}

type objectsByNameKey struct{}

func (c *Catalog) listNamedObjects(text string) (named []any, isComplete bool) {
	objects, _ := Memoize(c, objectsByNameKey{}, func() (map[string][]Object, error) {
		byName := map[string][]Object{}
		for _, object := range c.sorted {
			name := object.GetHeader().Name
			if byName[name] = append(byName[name], object); GetDefinedType(object) != nil {
				byName["_"+name] = append(byName["_"+name], object) // its array type
			}
		}
		return byName, nil
	})
	identifiers, isComplete := parser.ListIdentifiers(text)
	for _, identifier := range identifiers {
		if identifier.Name == "execute" || identifier.Name == "do" { // They run text that is not scanned.
			isComplete = false
		}
		for _, object := range objects[identifier.Name] {
			if _, isFunction := object.(*Function); identifier.IsCall || !isFunction {
				named = append(named, object)
			}
		}
	}
	return named, isComplete
}
