package pgcatalog

import (
	"strconv"
	"strings"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/types"
)

// formatConstant prints constant, which the deparser spells as text. literalType, unless it is nil, is its type if it is quoted.
func (p printer) formatConstant(constant *ast.A_Const, text string, literalType *types.Type) string {
	switch quoted, bits := constant.GetSval(), constant.GetBsval(); {
	case quoted != nil && literalType != nil:
		return p.formatLiteral(quoted.Sval, literalType)
	case quoted != nil && p.literals[quoted].Type != nil:
		return p.formatLiteral(quoted.Sval, p.literals[quoted].Type)
	case bits != nil:
		return p.formatLiteral(bits.Bsval, types.Bit)
	case constant.GetIval() != nil, constant.GetFval() != nil: // The parser also reports an integer beyond int4 as Fval.
		for _, t := range []*types.Type{types.Int4, types.Int8, types.Numeric} {
			if _, err := t.ParseText(text, nil); err == nil {
				return p.formatLiteral(text, t)
			}
		}
	}
	return text
}

// formatLiteral prints the constant of type t with the input text.
func (p printer) formatLiteral(text string, t *types.Type) string {
	spelled, isTyped := p.spellLiteral(text, t)
	return spelled + includeIf(!isTyped, "::"+p.FormatLiteralType(t))
}

// spellLiteral is formatLiteral without a cast. isTyped says that the result has the type t nevertheless.
func (p printer) spellLiteral(text string, t *types.Type) (spelled string, isTyped bool) {
	if !t.Is(types.Interval) {
		t = t.WithoutDomain().WithModifier(types.NoModifier)
	}
	var probe sessionProbe
	if value, err := t.ParseText(text, &probe); err == nil && !probe.isUsed {
		var environment types.Environment // The rows of system tables are shared by all time zones.
		if t.Is(types.Interval) || t.Is(types.Interval.GetArrayType()) {
			environment = p.host
		}
		text = t.FormatText(value, environment)
		switch isUnsigned := !strings.HasPrefix(text, "-"); {
		case t.Is(types.Bool):
			return strconv.FormatBool(value.Bool()), true
		case isUnsigned && (t.Is(types.Int4) || t.Is(types.Numeric) && strings.Contains(text, ".")):
			return text, true
		}
	}
	// Clients do not parse the escape string syntax of types.QuoteLiteral.
	return "'" + strings.ReplaceAll(text, "'", "''") + "'", false
}

// sessionProbe records whether a constant depends on a session or on the catalog, as 'now' and the name of a table do.
type sessionProbe struct{ isUsed bool }

func (s *sessionProbe) GetTimeZone() *time.Location {
	s.isUsed = true
	return time.UTC
}

func (s *sessionProbe) GetTransactionTime() time.Time {
	s.isUsed = true
	return time.Time{}
}

func (s *sessionProbe) LookupObjectID(*types.Type, string) (types.OID, error) {
	s.isUsed = true
	return 0, nil
}

func (*sessionProbe) LookupObjectName(*types.Type, types.OID) string { return "" }
