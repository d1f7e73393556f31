package types

import "slices"

// NewDomainType returns base marked as the domain with oid.
func NewDomainType(oid OID, base *Type) *Type {
	domain := *base
	domain.Domain, domain.array = oid, nil
	if base.array != nil {
		array := *base.array
		array.Element = &domain
		domain.array = &array
	}
	return &domain
}

// HasDomain reports whether t is a domain or an array of one.
func (t *Type) HasDomain() bool { return t.Domain != 0 || t.Element != nil && t.Element.Domain != 0 }

// HasIntervalDomain reports whether t is a domain over an interval type with a modifier, or an array of one.
func (t *Type) HasIntervalDomain() bool {
	if t.Element != nil {
		t = t.Element
	}
	return t.Domain != 0 && t.Is(Interval) && t.Modifier != NoModifier
}

// HasDomainField reports whether t is a row, or an array of rows, with a domain in a field at any depth.
func (t *Type) HasDomainField() bool {
	if t.Element != nil {
		t = t.Element
	}
	return slices.ContainsFunc(t.Fields, func(field Field) bool { return field.Type.HasDomain() || field.Type.HasDomainField() })
}

// GetDeclaredOID returns the OID that t has in the catalog, which differs from t.OID if HasDomain.
func (t *Type) GetDeclaredOID() OID {
	switch {
	case t.Domain != 0:
		return t.Domain
	case t.HasDomain():
		return t.Element.Domain + 1
	}
	return t.OID
}

// WithoutDomain returns the type on which t is ultimately based.
func (t *Type) WithoutDomain() *Type {
	switch {
	case !t.HasDomain():
		return t
	case t.Element != nil:
		return t.Element.WithoutDomain().array
	}
	return NewDomainType(0, t)
}

// WithoutOwnModifier returns t without its modifier, unless that is part of a domain.
func (t *Type) WithoutOwnModifier() *Type {
	if t.HasDomain() {
		return t
	}
	return t.WithModifier(NoModifier)
}
