package builtin

import (
	"slices"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

type castEntry struct {
	Cast
	context CastContext
}

// casts holds the conversions of pg_cast by source and target. It is written only during initialization.
var casts = map[[2]types.OID]castEntry{}

// defineCast registers convert, which may be nil, for each pair of a word of sources and a word of targets.
func defineCast(sources, targets string, context CastContext, volatility Volatility, convert Unary) {
	for source := range strings.FieldsSeq(sources) {
		for target := range strings.FieldsSeq(targets) {
			casts[[2]types.OID{getTypeByName(source).OID, getTypeByName(target).OID}] = castEntry{Cast{Convert: convert, Volatility: volatility}, context}
		}
	}
}

func init() {
	const aliases = "regproc regprocedure regclass regtype regnamespace regrole"
	defineCast("oid", aliases, Implicit, Immutable, nil)
	defineCast(aliases, "oid", Implicit, Immutable, nil)
	defineCast("oid "+aliases, "int8", Assignment, Immutable, nil)
	defineCast("oid "+aliases, "int4", Assignment, Immutable, func(_ Session, oid value) (value, error) {
		return types.NewInt(int64(int32(oid.Int()))), nil
	})
	defineCast("int2 int4", "oid "+aliases, Implicit, Immutable, func(_ Session, number value) (value, error) {
		return types.NewInt(int64(types.OID(number.Int()))), nil
	})
	defineCast("int8", "oid "+aliases, Implicit, Immutable, func(_ Session, number value) (value, error) {
		if number.Int() != int64(types.OID(number.Int())) {
			return null, sqlerr.New(sqlerr.NumericValueOutOfRange, "OID out of range")
		}
		return number, nil
	})
	defineCast("text varchar", "regclass", Implicit, Stable, newParseCast(types.RegClass).Convert)

	defineCast("text varchar name", "text", Implicit, Immutable, nil)
	defineCast("text", "varchar", Implicit, Immutable, nil)
	defineCast("name", "varchar", Assignment, Immutable, nil)
	defineCast("text varchar", "bpchar", Implicit, Immutable, newParseCast(types.Bpchar).Convert)
	defineCast("text varchar", "name", Implicit, Immutable, newParseCast(types.Name).Convert)
	defineCast("text varchar bpchar", "char", Assignment, Immutable, newParseCast(types.Char).Convert)
	defineCast("char", "text", Implicit, Immutable, newTextCast(types.Char, types.Text).Convert)
	defineCast("bpchar", "text varchar", Implicit, Immutable, func(_ Session, text value) (value, error) {
		return types.NewText(types.TrimPadding(text.Text())), nil
	})
	defineCast("bpchar", "name", Implicit, Immutable, func(_ Session, text value) (value, error) {
		return types.NewText(types.TrimPadding(types.TruncateName(text.Text()))), nil
	})
	for _, name := range []string{"text", "varchar", "bpchar", "citext"} {
		target := getTypeByName(name)
		defineCast("bool", name, Assignment, Immutable, func(_ Session, condition value) (value, error) {
			if condition.Bool() {
				return target.ParseText("true", nil)
			}
			return target.ParseText("false", nil)
		})
	}
	defineCast("bool", "int4", Explicit, Immutable, func(_ Session, condition value) (value, error) {
		return types.NewInt(condition.Int()), nil
	})
	defineCast("int4", "bool", Explicit, Immutable, func(_ Session, number value) (value, error) {
		return types.NewBool(number.Int() != 0), nil
	})
}

// CanCast reports whether context allows a cast from source to target.
func CanCast(source, target *types.Type, context CastContext) bool {
	_, ok := findCast(source, target, context)
	return ok
}

// AllowsCastCall reports whether the name of a user-defined target, called as a function, casts a value of source. PostgreSQL
// excludes the casts that have a function of their own.
func AllowsCastCall(source, target *types.Type) bool {
	if entry, isListed := casts[[2]types.OID{source.OID, target.OID}]; isListed {
		isText := func(t *types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) || t.Is(types.Citext) }
		return isText(source) && (isText(target) || target.Is(types.Bpchar)) || entry.Convert == nil && source.Size == target.Size
	}
	return source.Is(target) || source.Kind != types.KindRecord && (source.Element == nil || target.Element == nil) && CanCast(source, target, Explicit)
}

// ResolveCast returns the conversion from source to target, the modifier of target included. A value of
// types.Unknown is its text, which the cast parses. The error is 42846.
func ResolveCast(source, target *types.Type, context CastContext) (Cast, error) {
	cast, ok := findCast(source, target, context)
	if !ok {
		return Cast{}, sqlerr.New(sqlerr.CannotCoerce, "cannot cast type %s to %s", source.GetSQLName(), target.GetSQLName())
	}
	if target.Modifier == types.NoModifier || source.Is(target) && source.Modifier == target.Modifier {
		return cast, nil
	}
	return Cast{Volatility: cast.Volatility, WasImmutable: cast.WasImmutable, Convert: func(session Session, input value) (value, error) {
		converted, err := cast.Apply(session, input)
		if err != nil {
			return null, err
		}
		return target.ApplyModifier(converted, context == Explicit)
	}}, nil
}

// findCast returns the conversion from source to target without its modifier.
func findCast(source, target *sqlType, context CastContext) (Cast, bool) {
	isRecordCast := source.Kind == types.KindRecord && target.Kind == types.KindRecord
	switch entry, ok := casts[[2]types.OID{source.OID, target.OID}]; {
	case source.Is(target), isRecordCast && target.Is(types.AnyRecord):
		return Cast{}, true
	case source.Is(types.Unknown):
		return newParseCast(target), true
	case isRecordCast && (source.Is(types.AnyRecord) || context == Procedural):
		return newRecordCast(target, context), true
	case target.Is(types.Bit) && (source.Is(types.Int4) || source.Is(types.Int8)) && context == Explicit:
		return newIntegerToBitsCast(target), true
	case ok && entry.context <= context:
		return entry.Cast, true
	case ok && context != Procedural:
		return Cast{}, false
	case source.Element != nil && target.Element != nil && !target.Is(types.Int2Vector) && !target.Is(types.OIDVector):
		if elementCast, ok := findCast(source.Element, target.Element, context); ok {
			return newArrayCast(elementCast), true
		}
	}
	if context == Procedural || context >= Assignment && target.Category == types.CategoryString ||
		context == Explicit && source.Category == types.CategoryString {
		return newTextCast(source, target), true
	}
	return Cast{}, false
}

// getInputVolatility returns the volatility of the input function of t in PostgreSQL.
func getInputVolatility(t *sqlType) Volatility {
	if t.Element != nil || t.Is(types.Interval) {
		return Stable
	}
	return getTextVolatility(t)
}

// getOutputVolatility returns the volatility of the output function of t in PostgreSQL.
func getOutputVolatility(t *sqlType) Volatility {
	if t.Is(types.Time) {
		return Immutable
	}
	return getInputVolatility(t)
}

// getTextVolatility says whether the parsing of a literal of t depends on the session or the catalog.
func getTextVolatility(t *sqlType) Volatility {
	switch {
	case t.Element != nil:
		return getTextVolatility(t.Element)
	case t.Category == types.CategoryDateTime, t.Category == types.CategoryEnum, t.Kind == types.KindRecord, strings.HasPrefix(t.Name, "reg") && t.Category == types.CategoryNumeric:
		return Stable
	}
	return Immutable
}

func newParseCast(target *sqlType) Cast {
	// The fields of an interval type decide what a bare number means. An element is parsed as its domain, which refuses a long string.
	if !target.Is(types.Interval) && (target.Element == nil || target.Element.Domain == 0) {
		target = target.WithModifier(types.NoModifier)
	}
	return Cast{Volatility: getTextVolatility(target), Convert: func(session Session, text value) (value, error) {
		return target.ParseText(text.Text(), session)
	}}
}

func newTextCast(source, target *sqlType) Cast {
	if target.Element == nil {
		target = target.WithModifier(types.NoModifier)
	}
	parse := newParseCast(target)
	volatility := max(getInputVolatility(target), getOutputVolatility(source))
	wasImmutable := volatility != Immutable && max(parse.Volatility, getTextVolatility(source)) == Immutable
	return Cast{Volatility: volatility, WasImmutable: wasImmutable, Convert: func(session Session, input value) (value, error) {
		return parse.Convert(session, types.NewText(source.FormatText(input, session)))
	}}
}

func newArrayCast(elementCast Cast) Cast {
	if elementCast.Convert == nil {
		return elementCast
	}
	return Cast{Volatility: elementCast.Volatility, WasImmutable: elementCast.WasImmutable, Convert: func(session Session, array value) (value, error) {
		return array.Array().MapElements(func(element value) (value, error) { return elementCast.Convert(session, element) })
	}}
}

// newRecordCast converts field by field. The casts are resolved per value, which carries its own type.
func newRecordCast(target *sqlType, context CastContext) Cast {
	return Cast{Volatility: Stable, Convert: func(session Session, input value) (value, error) {
		record := input.Record()
		if len(record.Fields) != len(target.Fields) {
			return null, sqlerr.New(sqlerr.CannotCoerce, "cannot cast type record to %s", target.GetSQLName()).
				WithDetail("Input has %d columns, expected %d.", len(record.Fields), len(target.Fields))
		}
		fields := slices.Clone(record.Fields)
		for index, field := range target.Fields {
			cast, err := ResolveCast(record.Type.Fields[index].Type, field.Type, context)
			if err != nil {
				return null, err
			}
			if fields[index], err = cast.Apply(session, fields[index]); err != nil {
				return null, err
			}
		}
		return types.NewRecord(target, fields), nil
	}}
}
