package query

import (
	"slices"

	"spate/internal/base/collect"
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

// ListAddedLabels implements bind.Host.
func (r *Runtime) ListAddedLabels(enum *types.Type) []types.EnumMember {
	state := r.getTransactionState()
	if len(state.addedLabels) == 0 || state.committedCatalog.GetType(enum.OID) == nil {
		return nil
	}
	committed := state.committedCatalog.GetType(enum.OID).Members
	return collect.Filter(enum.Members, func(member types.EnumMember) bool {
		return slices.Contains(state.addedLabels, member.Label) &&
			!slices.ContainsFunc(committed, func(other types.EnumMember) bool { return other.Order == member.Order })
	})
}
