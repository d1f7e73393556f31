package catalog

import (
	"cmp"
	"slices"

	"spate/internal/sql/types"
)

// Extension is an installed extension. Its functions are objects of their own.
type Extension struct{ Header }

// GetKind implements Object.
func (*Extension) GetKind() string { return "extension" }

// ExtensionDefinition describes an extension that can be installed.
type ExtensionDefinition struct {
	Name, Version, Comment string
	Functions              []ExtensionFunction
}

// ExtensionFunction is an SQL function that passes its arguments to the built-in function called Builtin.
type ExtensionFunction struct {
	// Declaration is the text of CREATE FUNCTION from the name to the volatility.
	Declaration, Builtin string
}

// AvailableExtensions omits plpgsql, which is always installed.
var AvailableExtensions = []ExtensionDefinition{
	{"citext", "1.8", "data type for case-insensitive character strings", nil},
	{"pg_trgm", "1.6", "text similarity measurement and index searching based on trigrams", []ExtensionFunction{
		{"similarity(text, text) RETURNS real IMMUTABLE", "spate_similarity"},
	}},
	{"pgcrypto", "1.4", "cryptographic functions", []ExtensionFunction{
		{"crypt(text, text) RETURNS text IMMUTABLE", "spate_crypt"},
		{"digest(bytea, text) RETURNS bytea IMMUTABLE", "spate_digest"},
		{"digest(text, text) RETURNS bytea IMMUTABLE", "spate_digest"},
		{"gen_random_bytes(int) RETURNS bytea", "spate_gen_random_bytes"},
		{"gen_random_uuid() RETURNS uuid", "gen_random_uuid"},
		{"gen_salt(text) RETURNS text", "spate_gen_salt"},
		{"gen_salt(text, int) RETURNS text", "spate_gen_salt"},
		{"hmac(bytea, bytea, text) RETURNS bytea IMMUTABLE", "spate_hmac"},
		{"hmac(text, text, text) RETURNS bytea IMMUTABLE", "spate_hmac"},
	}},
	{"uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)", []ExtensionFunction{{"uuid_generate_v4() RETURNS uuid", "gen_random_uuid"}}},
}

// FindExtensionDefinition returns the available extension called name, or nil.
func FindExtensionDefinition(name string) *ExtensionDefinition {
	if index := slices.IndexFunc(AvailableExtensions, func(d ExtensionDefinition) bool { return d.Name == name }); index >= 0 {
		return &AvailableExtensions[index]
	}
	return nil
}

// FindExtension returns the installed extension called name, or nil.
func (c *Catalog) FindExtension(name string) Object { return c.extensions[name] }

// IsExtensionType reports whether t is built in, but exists only where its extension is installed.
func IsExtensionType(t *types.Type) bool { return cmp.Or(t.Element, t).Is(types.Citext) }
