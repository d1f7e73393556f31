package catalog

import "spate/internal/sql/types"

// Subscription applies the publications of another server. Its progress is in rows outside the catalog.
type Subscription struct {
	Header
	Database     types.OID
	Connection   string
	Publications []string
	// SlotName is empty for NONE.
	SlotName  string `json:",omitempty"`
	IsEnabled bool   `json:",omitempty"`
	// Revision counts the ALTER statements.
	Revision int
	// SystemID identifies the cluster that may use the slot. A branch or a restored backup would take changes away from it.
	SystemID int64
	// MayShareSlot is set by connect = false, as in a restored dump, whose slot is its original's until it streams from it.
	MayShareSlot bool `json:",omitempty"`
}

// GetKind implements Object.
func (*Subscription) GetKind() string { return "subscription" }

// FindSubscription returns the subscription called name, or nil.
func (c *Catalog) FindSubscription(name string) *Subscription {
	for _, subscription := range List[*Subscription](c) {
		if subscription.Name == name && c.IsSelected(subscription.Database) {
			return subscription
		}
	}
	return nil
}
