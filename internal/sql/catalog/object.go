// Package catalog is the decoded, immutable form of the schema.
//
// Each schema, table, view, sequence, function, enum and role is one JSON object in kv.Catalog, with its OID
// as the kv.ObjectID. Indexes and constraints are part of their table's object. Expressions are stored
// as SQL text whose names resolve with StoredSearchPath.
package catalog

import (
	"regexp"
	"strconv"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

// Fixed OIDs.
const (
	// MaintenanceDatabaseOID is the database postgres, to which tools connect to create another. It starts without a schema.
	MaintenanceDatabaseOID types.OID = 4
	DatabaseOID            types.OID = 5
	SystemSchemaOID        types.OID = 11
	PublicSchemaOID        types.OID = 2200
	InformationSchemaOID   types.OID = 13000
	FirstUserOID           types.OID = 16384
)

// Header identifies an object.
type Header struct {
	OID types.OID
	// Schema is the OID of the containing schema, or 0 for a schema.
	Schema  types.OID `json:",omitempty"`
	Name    string
	Comment string `json:",omitempty"`
	// Owner and Grants are read through GetOwner and GetGrants. Grants is nil until they differ from the default.
	Owner  types.OID `json:",omitempty"`
	Grants Grants    `json:",omitzero"`
	// NeedsReview is set if the upgrade has not examined the definitions that a version up to 3 stored in this object.
	NeedsReview bool `json:",omitempty"`
	// StoredVersion is the catalog version that was the last to store this object, or 0 if it is not stored on its own.
	StoredVersion int `json:"-"`
}

// GetHeader implements Object.
func (h *Header) GetHeader() *Header { return h }

// GetObjectID returns the ID to pass to kv.Txn.UseCatalog. For an index, use that of its table.
func (h *Header) GetObjectID() kv.ObjectID { return kv.ObjectID(h.OID) }

// GetRowTypeObjectID returns an object without data that each new column of a table replaces. A statement holds it if such a column
// would change its meaning.
func GetRowTypeObjectID(table types.OID) kv.ObjectID { return kv.ObjectID(table) | 1<<31 }

// Object is a *Schema, *Table, *Index, *View, *Sequence, *Function, *Enum, *Domain, *Extension, *Role or *Database.
type Object interface {
	GetHeader() *Header
	// GetKind returns the name of the kind in SQL, such as "table".
	GetKind() string
}

// Schema is a namespace.
type Schema struct {
	Header
	// Database is the OID of the containing database. 0 stands for DatabaseOID.
	Database types.OID `json:",omitempty"`
	// Session is set for a temporary schema.
	Session *SchemaSession `json:",omitempty"`
}

// GetKind implements Object.
func (*Schema) GetKind() string { return "schema" }

// Typed holds an SQL type together with its stored form.
type Typed struct {
	Type *types.Type `json:"-"`
	// The other fields are set by Encode.
	TypeOID      types.OID
	TypeModifier int32
	Collation    string `json:",omitempty"`
}

// Expression is stored SQL text.
type Expression struct {
	Text string
	// Columns lists the columns of its table that Text reads.
	Columns []row.ColumnID `json:",omitempty"`
	// Dependencies lists the objects that Text uses. Text can call no other user-defined function.
	Dependencies []types.OID `json:",omitempty"`
	// HasExactDependencies is false in formats up to 3, which list unused overloads, and omit primary keys and the objects that
	// most literals name.
	HasExactDependencies bool `json:",omitempty"`
	// BindingVersion selects the rules that give Text its types and overloads. It is the CurrentBindingVersion of the release in which
	// the user wrote Text, so that a corrected rule does not change stored results.
	BindingVersion uint8 `json:",omitempty"`
	// IsUncertain refuses the query of a view whose meaning an earlier version may have changed.
	IsUncertain bool `json:",omitempty"`
	// SearchPath replaces StoredSearchPath in a routine body of formats up to 3.
	SearchPath SearchPath `json:",omitempty"`
	// HasOutdatedResults is set if the upgrade must validate this check again, or recompute this generated column.
	HasOutdatedResults bool `json:"HasASCIIResults,omitempty"`
	// HasOutdatedEntries is set if the upgrade must rebuild the index of this expression.
	HasOutdatedEntries bool `json:"HasVersion2Results,omitempty"`
	// HasUnverifiedEntries is HasOutdatedEntries for an index that stays valid if the upgrade cannot evaluate it.
	HasUnverifiedEntries bool `json:",omitempty"`
}

// CurrentBindingVersion is the Expression.BindingVersion of new text. Releases up to 0.5.0 have 0.
const CurrentBindingVersion = 1

// MarkUpgraded records that the stored results of e need no upgrade.
func (e *Expression) MarkUpgraded() {
	e.HasOutdatedResults, e.HasOutdatedEntries, e.HasUnverifiedEntries = false, false, false
}

// GetSearchPath returns the path that resolves the names in e.
func (e *Expression) GetSearchPath() SearchPath {
	if e.SearchPath != nil {
		return e.SearchPath
	}
	return StoredSearchPath
}

// View is a stored query.
type View struct {
	Header
	Query Expression
	// Columns names the result columns of Query.
	Columns []*Column
	// RowType is the composite type of a row. Its OID is OID+1, and that of its array type OID+2.
	RowType *types.Type `json:"-"`
}

// GetKind implements Object.
func (*View) GetKind() string { return "view" }

// Sequence is the definition of a sequence. Its counter is a row outside the catalog.
type Sequence struct {
	Header
	Typed
	Start, Increment, Minimum, Maximum, Cache int64
	Cycles                                    bool `json:",omitempty"`
	// CounterID is the random key of the counter. A restart takes a new one, which makes it transactional.
	CounterID int64
	// CreationID is random, or 0 in a sequence of an earlier version. It tells the sequence from a rolled-back one with the same OID.
	CreationID int64 `json:",omitempty"`
	// Initial is the state of the counter before its row exists.
	Initial SequenceState
	// OwnerTable and OwnerColumn name the column with which the sequence is dropped, if any.
	OwnerTable  types.OID `json:",omitempty"`
	OwnerColumn uint32    `json:",omitempty"`
}

// SequenceState is the last value of a sequence, or its next value if IsCalled is false.
type SequenceState struct {
	Value    int64
	IsCalled bool
}

// GetKind implements Object.
func (*Sequence) GetKind() string { return "sequence" }

// EnumOrderGap separates the stored values of adjacent members. It allows 24 insertions at one point.
const EnumOrderGap = 1 << 24

// Enum is an enumerated type.
type Enum struct {
	Header
	Members []types.EnumMember
	// Type has the OID of the enum; its array type has OID+1.
	Type *types.Type `json:"-"`
}

// GetKind implements Object.
func (*Enum) GetKind() string { return "type" }

// ArgumentMode is pg_proc.proargmodes.
type ArgumentMode string

// Argument modes.
const (
	In       ArgumentMode = "i"
	Out      ArgumentMode = "o"
	InOut    ArgumentMode = "b"
	Variadic ArgumentMode = "v"
	// TableColumn is a column of RETURNS TABLE.
	TableColumn ArgumentMode = "t"
)

// Argument is a declared argument of a function. Name may be empty.
type Argument struct {
	Name string
	Typed
	Mode    ArgumentMode
	Default *Expression `json:",omitempty"`
}

// IsInput reports whether a call passes a value for a.
func (a *Argument) IsInput() bool { return a.Mode != Out && a.Mode != TableColumn }

// IsOutput reports whether a is part of the result.
func (a *Argument) IsOutput() bool { return a.Mode != In && a.Mode != Variadic }

// Function is a user-defined function or procedure.
type Function struct {
	Header
	Arguments []*Argument
	// Result is the type of the value, or of each row of a set. With several output arguments (or any, in
	// a procedure) it is a record type with Fields. It is types.Void for a procedure without any.
	Result      Typed
	ReturnsSet  bool `json:",omitempty"`
	IsProcedure bool `json:",omitempty"`
	// Language is "sql" or "plpgsql".
	Language string
	// Body resolves its names with SearchPath, or with the caller's search path if that is nil.
	Body       string
	SearchPath []string `json:",omitempty"`
	Strict     bool     `json:",omitempty"`
	Volatility builtin.Volatility
	// IsSecurityDefiner makes Body run with the privileges of the owner.
	IsSecurityDefiner bool `json:",omitempty"`
	// Extension is the extension to which the function belongs, or 0.
	Extension types.OID `json:",omitempty"`
	// HasTrustedOwner is false for the function of an extension in formats up to 3, which belongs to the role that installed it.
	// Decoding gives that to the superuser.
	HasTrustedOwner bool `json:",omitempty"`
	// StandardBody is set for RETURN and BEGIN ATOMIC. Body then repeats its text, whose names SearchPath does not affect.
	StandardBody *Expression `json:",omitempty"`
	// HasOldBinding gives a quoted Body the Expression.BindingVersion 0. The upgrade sets it if an index or a generated column can call
	// the routine. A replacement inherits it if a generated column can.
	HasOldBinding bool `json:",omitempty"`
	// FirstLaterColumns holds, by table, the lowest ID of the columns that were added after StandardBody. The body can reach those
	// only through a star, and does not depend on them.
	FirstLaterColumns map[types.OID]row.ColumnID `json:",omitempty"`
	// HasCreationPath is set if SearchPath may be the path with which a standard body of formats up to 3 was created. Those store it
	// like a SET clause that starts with pg_catalog. It follows the renames of its schemas.
	HasCreationPath bool `json:",omitempty"`
	// Dependencies holds those of a standard body in formats up to 3. Decoding moves them to StandardBody.
	Dependencies []types.OID `json:",omitempty"`
}

// GetKind implements Object.
func (f *Function) GetKind() string {
	if f.IsProcedure {
		return "procedure"
	}
	return "function"
}

// GetInputTypes returns the types that identify f among its overloads.
func (f *Function) GetInputTypes() []*types.Type {
	var inputs []*types.Type
	for _, argument := range f.Arguments {
		if argument.IsInput() {
			inputs = append(inputs, argument.Type)
		}
	}
	return inputs
}

// GetOutputs returns the output arguments.
func (f *Function) GetOutputs() []types.Field {
	var outputs []types.Field
	for _, argument := range f.Arguments {
		if argument.IsOutput() {
			name := argument.Name
			if name == "" {
				name = "column" + strconv.Itoa(len(outputs)+1)
			}
			outputs = append(outputs, types.Field{Name: name, Type: argument.Type})
		}
	}
	return outputs
}

// exceptionHandlerPattern matches every PL/pgSQL body with an exception handler. Comments can separate the keywords.
var exceptionHandlerPattern = regexp.MustCompile(`(?i)\bexception\s*(when\b|--|/\*)`)

// MayCatchErrors reports whether the body of f may have an exception handler.
func (f *Function) MayCatchErrors() bool { return exceptionHandlerPattern.MatchString(f.Body) }
