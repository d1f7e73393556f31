package catalog

import (
	"slices"

	"spate/internal/sql/types"
)

// Domain is a type with constraints. Its array type has OID+1.
type Domain struct {
	Header
	Base    Typed
	Default *Expression `json:",omitempty"`
	// NotNullName is the name of the NOT NULL constraint, if there is one.
	NotNullName string `json:",omitempty"`
	// Checks read the only column of GetValueTable.
	Checks []*Check    `json:",omitempty"`
	Type   *types.Type `json:"-"`
}

// GetKind implements Object.
func (*Domain) GetKind() string { return "type" }

// GetValueTable returns a table whose only column stands for VALUE.
func (d *Domain) GetValueTable() *Table {
	return &Table{Header: d.Header, Columns: []*Column{{ID: 1, Name: "value", Typed: d.Base}}}
}

// ListDomains returns the domain that t is, if any, followed by those on which it is based.
func (c *Catalog) ListDomains(t *types.Type) (domains []*Domain) {
	for {
		domain, isDomain := c.objects[t.Domain].(*Domain)
		if !isDomain {
			return domains
		}
		domains, t = append(domains, domain), domain.Base.Type
	}
}

// HasUnvalidatedCheck reports whether a domain of t or of its elements has a NOT VALID check.
func (c *Catalog) HasUnvalidatedCheck(t *types.Type) bool {
	return t.Element != nil && c.HasUnvalidatedCheck(t.Element) || slices.ContainsFunc(c.ListDomains(t), func(domain *Domain) bool {
		return slices.ContainsFunc(domain.Checks, func(check *Check) bool { return check.NotValid })
	})
}

// GetDefault returns the default expression of column or else of its domain, or nil.
func (c *Catalog) GetDefault(column *Column) *Expression {
	domain, isDomain := c.objects[column.Type.Domain].(*Domain)
	if isDomain && column.Default == nil && column.Sequence == 0 && column.Generated == nil {
		return domain.Default
	}
	return column.Default
}
