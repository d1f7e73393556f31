package types

import (
	"cmp"
	"slices"

	"spate/internal/sql/sqlerr"
)

// Collation selects the case mappings and character classes of a string. Every collation sorts by code point.
// Among the inputs of an expression, the highest value takes precedence.
type Collation uint8

const (
	// DefaultCollation is PostgreSQL's builtin locale C.UTF-8.
	DefaultCollation Collation = iota
	unicodeCollation
	cCollation

	// ExplicitCollation is a flag: the collation comes from a COLLATE clause in the expression.
	ExplicitCollation Collation = 0x80
	// conflictingCollation is a flag: the inputs of the expression have different collations, so PostgreSQL derives none.
	conflictingCollation Collation = 0x40
	collationFlags                 = ExplicitCollation | conflictingCollation
)

// CombineWith returns the collation of an operation on inputs with c and other.
func (c Collation) CombineWith(other Collation) Collation {
	first, second := c&^collationFlags, other&^collationFlags
	switch {
	case (c|other)&ExplicitCollation != 0:
		return max(c, other)
	case first != second && min(first, second) != DefaultCollation:
		return max(first, second) | conflictingCollation
	}
	return max(first, second) | (c|other)&conflictingCollation
}

// IsConflicting reports whether PostgreSQL needs a COLLATE clause for a column or an index key with c.
func (c Collation) IsConflicting() bool { return c&conflictingCollation != 0 }

// CollationDefinition is a row of pg_collation.
type CollationDefinition struct {
	OID                    OID
	Name, Provider, Locale string
}

// Collations is indexed by Collation.
var Collations = []CollationDefinition{
	{100, "default", "d", ""},
	{811, "pg_c_utf8", "b", "C.UTF-8"},
	{950, "C", "c", "C"},
	{951, "POSIX", "c", "POSIX"},
	{962, "ucs_basic", "b", "C"},
}

// FindCollation returns the collation called name, where "" is the default.
func FindCollation(name string) (Collation, error) {
	index := slices.IndexFunc(Collations, func(definition CollationDefinition) bool { return definition.Name == cmp.Or(name, "default") })
	if index < 0 {
		return 0, sqlerr.NewUnsupported(`collation "%s"`, name)
	}
	return Collation(index), nil
}

// GetDefinition returns the entry of Collations for c.
func (c Collation) GetDefinition() CollationDefinition { return Collations[c&^collationFlags] }

// IsASCII reports whether only ASCII characters have a case and a class.
func (c Collation) IsASCII() bool { return c&^collationFlags > unicodeCollation }

// IsCollatable reports whether t is a string type, an array of one, or the type of a quoted literal.
func (t *Type) IsCollatable() bool {
	category := cmp.Or(t.Element, t).Category
	return category == CategoryString || category == CategoryUnknown
}

// WithCollation returns t with collation, or t itself if it is not collatable.
func (t *Type) WithCollation(collation Collation) *Type {
	if t.Collation == collation || !t.IsCollatable() {
		return t
	}
	return t.withAttributes(t.Modifier, collation)
}

// ApplyCollateClause returns t with the collation called name and with flags.
func (t *Type) ApplyCollateClause(name string, flags Collation) (*Type, error) {
	collation, err := FindCollation(name)
	if err != nil {
		return nil, err
	}
	if !t.IsCollatable() {
		return nil, sqlerr.New(sqlerr.DatatypeMismatch, "collations are not supported by type %s", t.GetSQLName())
	}
	return t.WithCollation(collation | flags), nil
}
