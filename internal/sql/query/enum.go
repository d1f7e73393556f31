package query

import (
	"cmp"
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// recordSchemaChange must precede a schema change. addedLabel is the label that ALTER TYPE adds, or "".
func (r *Runtime) recordSchemaChange(addedLabel string) error {
	version, err := r.LoadCatalog()
	if err != nil {
		return err
	}
	state := r.getTransactionState()
	if !version.IsUncommitted() {
		state.committedCatalog = version
	}
	if addedLabel != "" && state.committedCatalog != nil {
		state.addedLabels = append(state.addedLabels, addedLabel)
	}
	return nil
}

// withLabelCheck makes convert, a cast to target, refuse a label that the transaction has added to a committed enum.
func (c *compiler) withLabelCheck(convert builtin.Unary, target *types.Type) builtin.Unary {
	enum := cmp.Or(target.Element, target)
	if enum.Category != types.CategoryEnum || !c.namespace.catalog.IsUncommitted() {
		return convert
	}
	state := c.runtime.getTransactionState()
	if len(state.addedLabels) == 0 || state.committedCatalog.GetType(enum.OID) == nil {
		return convert
	}
	committed := state.committedCatalog.GetType(enum.OID).Members
	added := filterItems(enum.Members, func(member types.EnumMember) bool {
		return slices.Contains(state.addedLabels, member.Label) &&
			!slices.ContainsFunc(committed, func(other types.EnumMember) bool { return other.Order == member.Order })
	})
	return func(session builtin.Session, input types.Value) (types.Value, error) {
		result, err := convert(session, input)
		values := []types.Value{result}
		if target.Element != nil {
			values = result.Elements()
		}
		for _, member := range added {
			if slices.ContainsFunc(values, func(value types.Value) bool { return !value.IsNull() && value.Int() == member.Order }) {
				return types.Null, sqlerr.New(sqlerr.UnsafeNewEnumValueUsage, `unsafe use of new value "%s" of enum type %s`, member.Label, enum.GetSQLName()).
					WithHint("New enum values must be committed before they can be used.")
			}
		}
		return result, err
	}
}
