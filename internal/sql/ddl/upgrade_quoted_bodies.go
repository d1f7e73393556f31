package ddl

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

type storingRoutinesKey struct{}

// needsOldBinding reports whether object is a routine of versions up to 4 with a quoted body, which has computed stored results and
// lacks catalog.Function.HasOldBinding.
func needsOldBinding(schema *catalog.Catalog, object catalog.Object) bool {
	function, isFunction := object.(*catalog.Function)
	if !isFunction || function.StoredVersion > 4 || function.StandardBody != nil || function.Extension != 0 || function.HasOldBinding {
		return false
	}
	routines, _ := catalog.Memoize(schema, storingRoutinesKey{}, func() (map[types.OID]bool, error) { return findStoringRoutines(schema), nil })
	return routines[function.OID]
}

// findStoringRoutines returns the routines that the indexes and the generated columns of versions up to 4 can call.
func findStoringRoutines(schema *catalog.Catalog) map[types.OID]bool {
	routines := map[types.OID]bool{}
	for _, owner := range catalog.List[*catalog.Table](schema) {
		for _, definition := range catalog.ListDefinitions(owner) {
			if owner.StoredVersion > 4 || definition.Part.Kind != "index" && definition.Part.Kind != "generated" || !schema.CallsRoutine(definition.Expression) {
				continue
			}
			for _, source := range schema.ListReachable(definition.Text) {
				if function, isFunction := source.(*catalog.Function); isFunction {
					routines[function.OID] = true
				}
			}
		}
	}
	return routines
}

// keepsOldBinding reports whether a replacement of function inherits the binding rules of releases up to 0.5.0, because a generated
// column can call it. Unlike index entries, generated values are not computed again.
func keepsOldBinding(schema *catalog.Catalog, function *catalog.Function) bool {
	if !function.HasOldBinding && (function.StandardBody == nil || function.StandardBody.BindingVersion != 0) {
		return false
	}
	return slices.ContainsFunc(catalog.List[*catalog.Table](schema), func(owner *catalog.Table) bool {
		return slices.ContainsFunc(catalog.ListDefinitions(owner), func(definition catalog.Definition) bool {
			return definition.Part.Kind == "generated" && schema.CallsRoutine(definition.Expression) && slices.Contains(schema.ListReachable(definition.Text), any(function))
		})
	})
}
