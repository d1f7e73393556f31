package types

import (
	"math"
	"slices"
	"strings"
)

// OID is a PostgreSQL object identifier.
type OID = uint32

// Category is pg_type.typcategory. It guides overload resolution.
type Category byte

// Type categories.
const (
	CategoryArray     Category = 'A'
	CategoryBoolean   Category = 'B'
	CategoryComposite Category = 'C'
	CategoryDateTime  Category = 'D'
	CategoryEnum      Category = 'E'
	CategoryNetwork   Category = 'I'
	CategoryNumeric   Category = 'N'
	CategoryPseudo    Category = 'P'
	CategoryString    Category = 'S'
	CategoryTimespan  Category = 'T'
	CategoryUser      Category = 'U'
	CategoryBitString Category = 'V'
	CategoryUnknown   Category = 'X'
	CategoryInternal  Category = 'Z'
)

// NoModifier is the Modifier of a type without length, precision or scale.
const NoModifier = -1

// Type is an immutable SQL type with its modifier. Compare types with Is, not by address.
type Type struct {
	OID OID
	// Name is pg_type.typname, such as int4. String returns the SQL name, such as integer.
	Name string
	// Modifier is PostgreSQL's typmod. An array type shares the modifier of its element type.
	Modifier int32
	// Collation is shared by an array type and its element type.
	Collation Collation
	// Size is pg_type.typlen: -1 for variable length.
	Size      int16
	Kind      Kind
	Category  Category
	Preferred bool
	// Domain is the OID of the domain that the type was declared as, or 0. The other fields describe the base type.
	Domain OID
	// Element is set for array types.
	Element *Type
	// Fields is set for composite types and for the results of NewRecordType.
	Fields []Field
	// Members is set for enum types, in ascending order.
	Members []EnumMember

	sqlName string
	array   *Type
	codec   codec
	// nestedFieldCount counts a row type once for each field that has it.
	nestedFieldCount int
}

// Field is an attribute of a composite type.
type Field struct {
	Name string
	Type *Type
	// OriginTable and OriginColumn are the attrelid and attnum of the table column that a result column
	// returns unchanged, or 0.
	OriginTable  OID
	OriginColumn uint16
}

// EnumMember is a label of an enum type. Order is its stored value, so it must never change; leave
// gaps between members to allow ADD VALUE ... BEFORE.
type EnumMember struct {
	Label string
	Order int64
}

// Built-in types. Each Any type is a pseudo-type.
var (
	Bool          = define(16, 1000, "bool", "boolean", 1, KindBool, CategoryBoolean, boolCodec{})
	Bytea         = define(17, 1001, "bytea", "bytea", -1, KindText, CategoryUser, byteaCodec{})
	Char          = define(18, 1002, "char", `"char"`, 1, KindText, CategoryInternal, textCodec{})
	Name          = define(19, 1003, "name", "name", 64, KindText, CategoryString, textCodec{})
	Int8          = define(20, 1016, "int8", "bigint", 8, KindInt, CategoryNumeric, integerCodec{})
	Int2          = define(21, 1005, "int2", "smallint", 2, KindInt, CategoryNumeric, integerCodec{})
	Int4          = define(23, 1007, "int4", "integer", 4, KindInt, CategoryNumeric, integerCodec{})
	Text          = define(25, 1009, "text", "text", -1, KindText, CategoryString, textCodec{})
	ObjectID      = define(26, 1028, "oid", "oid", 4, KindInt, CategoryNumeric, oidCodec{})
	TransactionID = define(28, 1011, "xid", "xid", 4, KindInt, CategoryUser, transactionIDCodec{})
	JSON          = define(114, 199, "json", "json", -1, KindText, CategoryUser, jsonCodec{})
	Float4        = define(700, 1021, "float4", "real", 4, KindFloat, CategoryNumeric, floatCodec{})
	Float8        = define(701, 1022, "float8", "double precision", 8, KindFloat, CategoryNumeric, floatCodec{})
	Inet          = define(869, 1041, "inet", "inet", -1, KindText, CategoryNetwork, inetCodec{})
	Bpchar        = define(1042, 1014, "bpchar", "character", -1, KindPaddedText, CategoryString, textCodec{})
	Varchar       = define(1043, 1015, "varchar", "character varying", -1, KindText, CategoryString, textCodec{})
	Date          = define(1082, 1182, "date", "date", 4, KindInt, CategoryDateTime, dateTimeCodec{})
	Time          = define(1083, 1183, "time", "time without time zone", 8, KindInt, CategoryDateTime, dateTimeCodec{})
	Timestamp     = define(1114, 1115, "timestamp", "timestamp without time zone", 8, KindInt, CategoryDateTime, dateTimeCodec{})
	TimestampTZ   = define(1184, 1185, "timestamptz", "timestamp with time zone", 8, KindInt, CategoryDateTime, dateTimeCodec{})
	Interval      = define(1186, 1187, "interval", "interval", 16, KindInterval, CategoryTimespan, intervalCodec{})
	Bit           = define(1560, 1561, "bit", "bit", -1, KindText, CategoryBitString, bitCodec{})
	VarBit        = define(1562, 1563, "varbit", "bit varying", -1, KindText, CategoryBitString, bitCodec{})
	Numeric       = define(1700, 1231, "numeric", "numeric", -1, KindNumeric, CategoryNumeric, numericCodec{})
	UUID          = define(2950, 2951, "uuid", "uuid", 16, KindText, CategoryUser, uuidCodec{})
	JSONB         = define(3802, 3807, "jsonb", "jsonb", -1, KindJSONB, CategoryUser, jsonCodec{})
	XID8          = define(5069, 271, "xid8", "xid8", 8, KindInt, CategoryUser, integerCodec{})
	// Citext belongs to an extension, so its OIDs are not those of PostgreSQL. Clients take any OID below 10000 for a built-in type.
	Citext = define(15000, 15001, "citext", "citext", -1, KindCaselessText, CategoryString, textCodec{})

	RegProcedure = define(2202, 2207, "regprocedure", "regprocedure", 4, KindInt, CategoryNumeric, oidCodec{})
	RegProc      = define(24, 1008, "regproc", "regproc", 4, KindInt, CategoryNumeric, oidCodec{})
	RegClass     = define(2205, 2210, "regclass", "regclass", 4, KindInt, CategoryNumeric, oidCodec{})
	RegType      = define(2206, 2211, "regtype", "regtype", 4, KindInt, CategoryNumeric, oidCodec{})
	RegNamespace = define(4089, 4090, "regnamespace", "regnamespace", 4, KindInt, CategoryNumeric, oidCodec{})
	RegRole      = define(4096, 4097, "regrole", "regrole", 4, KindInt, CategoryNumeric, oidCodec{})
	// Int2Vector and OIDVector are the catalog's arrays with lower bound 0. See NewVector.
	Int2Vector = defineVector(22, "int2vector", Int2)
	OIDVector  = defineVector(30, "oidvector", ObjectID)

	// Unknown is the type of a quoted literal or an untyped parameter.
	Unknown            = define(705, 0, "unknown", "unknown", -2, KindText, CategoryUnknown, textCodec{})
	Trigger            = define(2279, 0, "trigger", "trigger", 4, KindText, CategoryPseudo, textCodec{})
	Void               = define(2278, 0, "void", "void", 4, KindText, CategoryPseudo, textCodec{})
	AnyRecord          = define(2249, 2287, "record", "record", -1, KindRecord, CategoryPseudo, recordCodec{})
	Any                = definePseudo(2276, "any", `"any"`)
	AnyArray           = definePseudo(2277, "anyarray", "anyarray")
	AnyElement         = definePseudo(2283, "anyelement", "anyelement")
	AnyNonArray        = definePseudo(2776, "anynonarray", "anynonarray")
	AnyEnum            = definePseudo(3500, "anyenum", "anyenum")
	AnyCompatible      = definePseudo(5077, "anycompatible", "anycompatible")
	AnyCompatibleArray = definePseudo(5078, "anycompatiblearray", "anycompatiblearray")
)

var (
	builtinTypes []*Type
	typesByOID   = map[OID]*Type{}
	typesByName  = map[string]*Type{}
)

func newType(oid, arrayOID OID, t Type) *Type {
	t.OID, t.Modifier = oid, NoModifier
	for _, field := range t.Fields {
		t.nestedFieldCount = min(t.nestedFieldCount+1+field.Type.CountNestedFields(), math.MaxInt32)
	}
	if arrayOID != 0 {
		t.array = &Type{
			OID: arrayOID, Name: "_" + t.Name, Modifier: NoModifier, Size: -1,
			Kind: KindArray, Category: CategoryArray, Element: &t, codec: arrayCodec{},
		}
	}
	return &t
}

func define(oid, arrayOID OID, name, sqlName string, size int16, kind Kind, category Category, codec codec) *Type {
	preferred := slices.Contains([]string{"bool", "text", "oid", "float8", "timestamptz", "interval", "inet", "varbit"}, name)
	t := newType(oid, arrayOID, Type{
		Name: name, Size: size, Kind: kind, Category: category, Preferred: preferred, sqlName: sqlName, codec: codec,
	})
	if name == "name" {
		t = t.WithCollation(cCollation)
	}
	for _, defined := range []*Type{t, t.array} {
		if defined != nil {
			builtinTypes = append(builtinTypes, defined)
			typesByOID[defined.OID], typesByName[defined.Name] = defined, defined
		}
	}
	return t
}

func definePseudo(oid OID, name, sqlName string) *Type {
	return define(oid, 0, name, sqlName, 4, KindNull, CategoryPseudo, pseudoCodec{})
}

func defineVector(oid OID, name string, element *Type) *Type {
	t := define(oid, 0, name, name, -1, KindArray, CategoryArray, vectorCodec{})
	t.Element = element
	return t
}

// NewVector returns an int2vector or oidvector.
func NewVector(elements []Value) Value {
	return NewShapedArray(elements, []Dimension{{Length: len(elements)}})
}

// NewRecordType returns an anonymous record type, which has the OID of AnyRecord.
func NewRecordType(fields []Field) *Type {
	t := *AnyRecord
	t.Fields = fields
	return newType(t.OID, AnyRecord.array.OID, t)
}

// NewCompositeType returns a named composite type, such as the row type of a table. arrayOID may be 0.
func NewCompositeType(oid, arrayOID OID, name string, fields []Field) *Type {
	return newType(oid, arrayOID, Type{
		Name: name, Size: -1, Kind: KindRecord, Category: CategoryComposite, Fields: fields,
		sqlName: QuoteIdentifier(name), codec: recordCodec{},
	})
}

// NewEnumType returns an enum type. members must ascend by Order. arrayOID may be 0.
func NewEnumType(oid, arrayOID OID, name string, members []EnumMember) *Type {
	return newType(oid, arrayOID, Type{
		Name: name, Size: 4, Kind: KindInt, Category: CategoryEnum, Members: members,
		sqlName: QuoteIdentifier(name), codec: enumCodec{},
	})
}

// ListBuiltin returns every built-in type, array types included. The slice must not be modified.
func ListBuiltin() []*Type { return builtinTypes }

// LookupOID returns the built-in type with oid, or nil.
func LookupOID(oid OID) *Type { return typesByOID[oid] }

// LookupName returns the built-in type whose pg_type.typname is name, or nil. The SQL grammar already
// translates names such as integer and double precision.
func LookupName(name string) *Type { return typesByName[name] }

// Is reports whether t and other are the same type, ignoring modifiers.
func (t *Type) Is(other *Type) bool { return t.OID == other.OID }

// IsInteger reports whether t is int2, int4 or int8.
func (t *Type) IsInteger() bool { return t.Is(Int4) || t.Is(Int8) || t.Is(Int2) }

// IsPolymorphic reports whether t stands for a type that the arguments of a call determine.
func (t *Type) IsPolymorphic() bool { return t.Kind == KindNull && !t.Is(Any) }

// GetIntegerRange returns the bounds of int2, int4 or int8.
func (t *Type) GetIntegerRange() (minimum, maximum int64) {
	minimum = -1 << (8*t.Size - 1)
	return minimum, ^minimum
}

// GetArrayType returns the type of arrays of t, or nil if there is none. An array type has none.
func (t *Type) GetArrayType() *Type { return t.array }

// CountNestedFields returns the number of fields, at any depth, of a row type or of the elements of an array type.
func (t *Type) CountNestedFields() int {
	if t.Element != nil {
		return t.Element.nestedFieldCount
	}
	return t.nestedFieldCount
}

// FindField returns the index of the field called name, or -1.
func (t *Type) FindField(name string) int {
	return slices.IndexFunc(t.Fields, func(field Field) bool { return field.Name == name })
}

// WithModifier returns t with the given typmod. See WithModifierArguments for the SQL form.
func (t *Type) WithModifier(modifier int32) *Type {
	if t.Modifier == modifier {
		return t
	}
	return t.withAttributes(modifier, t.Collation)
}

func (t *Type) withAttributes(modifier int32, collation Collation) *Type {
	if t.Element != nil && t.Element.array != nil && t.Element.array.Is(t) {
		return t.Element.withAttributes(modifier, collation).array
	}
	modified := *t
	modified.Modifier, modified.Collation = modifier, collation
	if t.array != nil {
		array := *t.array
		array.Modifier, array.Collation, array.Element = modifier, collation, &modified
		modified.array = &array
	}
	return &modified
}

// GetSQLName returns the SQL name of t without its modifier, as PostgreSQL's error messages print it.
func (t *Type) GetSQLName() string {
	if t.sqlName == "" {
		return t.Element.GetSQLName() + "[]"
	}
	return t.sqlName
}

// String returns the SQL name of t with its modifier, as format_type does.
func (t *Type) String() string {
	switch {
	case t.sqlName == "":
		return t.Element.String() + "[]"
	case t.Modifier == NoModifier && t.Is(Bpchar):
		return t.Name
	case t.Modifier == NoModifier && t.Is(Bit): // Without quotes it has the length 1.
		return `"bit"`
	case t.Modifier == NoModifier:
		return t.sqlName
	case t.Category == CategoryDateTime:
		return strings.Replace(t.sqlName, " ", t.formatModifier()+" ", 1)
	}
	return t.sqlName + t.formatModifier()
}
