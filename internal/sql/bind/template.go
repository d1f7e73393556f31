package bind

import (
	"slices"
	"strings"

	"spate/internal/sql/builtin"
	"spate/internal/sql/parser"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// A template is a program for all statements that differ only in the values of some literals. Literal i is
// parameter i, with the type of the constant. A quoted literal has the type unknown, and each conversion of it
// is a further parameter, which is computed before the execution by the cast that a constant would get.

// Literal is a literal of a statement, with its value as a constant.
type Literal struct {
	parser.Literal
	Value types.Value
	Type  *types.Type
}

// FindLiterals returns the literals of text that a template can replace.
func FindLiterals(text string) []Literal {
	found := parser.FindLiterals(text)
	literals := make([]Literal, 0, len(found))
	for _, token := range found {
		literal, err := Literal{token, types.NewText(token.Text), types.Unknown}, error(nil)
		if !token.IsString {
			literal.Value, literal.Type, err = types.ParseNumberLiteral(token.Text)
		}
		// The planner uses no index for a constant LIKE pattern without a prefix.
		if err == nil && !strings.HasPrefix(token.Text, "%") && !strings.HasPrefix(token.Text, "_") {
			literals = append(literals, literal)
		}
	}
	return literals
}

// Template is the state of the compilation of a template.
type Template struct {
	Literals []Literal
	// IsVariable marks the literals that have become parameters, and IsFixed those that must not.
	IsVariable, IsFixed []bool
	Conversions         []LiteralConversion
}

type LiteralConversion struct {
	LiteralIndex int
	target       *types.Type
	context      builtin.CastContext
	Convert      builtin.Unary
}

// bindLiteral returns the parameter that replaces the constant at location, or else constant.
func (b *Binder) bindLiteral(constant *tree.Expression, location int32) *tree.Expression {
	t := b.Template
	if t == nil || b.Text == "" {
		return constant
	}
	index, found := slices.BinarySearchFunc(t.Literals, int(location), func(literal Literal, start int) int { return literal.Start - start })
	if !found || t.IsFixed[index] || !constant.IsEqual(tree.NewConstant(t.Literals[index].Value, t.Literals[index].Type)) {
		return constant
	}
	t.IsVariable[index] = true
	return tree.NewParameter(index, constant.ValueType)
}

// convertLiteral returns the parameter that holds a quoted literal after convert.
func (t *Template) convertLiteral(e *tree.Expression, target *types.Type, context builtin.CastContext, convert builtin.Unary) *tree.Expression {
	// The statement depends on the object that a constant names.
	t.IsFixed[e.Index] = t.IsFixed[e.Index] || NamesObjects(target)
	index := slices.IndexFunc(t.Conversions, func(other LiteralConversion) bool {
		return other.LiteralIndex == e.Index && other.target.Is(target) && other.target.Modifier == target.Modifier && other.context == context
	})
	if index < 0 {
		index, t.Conversions = len(t.Conversions), append(t.Conversions, LiteralConversion{e.Index, target, context, convert})
	}
	return tree.NewParameter(len(t.Literals)+index, target)
}

// fixLiteralsLike keeps the literals constant that the planner may have to match with those in the stored
// text of an index. t may be nil.
func (t *Template) fixLiteralsLike(stored string) {
	if t == nil {
		return
	}
	hasString, hasNumber := strings.Contains(stored, "'"), strings.ContainsAny(stored, "0123456789")
	for index, literal := range t.Literals {
		t.IsFixed[index] = t.IsFixed[index] || hasNumber || hasString && literal.IsString
	}
}

// fixAllLiterals keeps every literal constant. t may be nil.
func (t *Template) fixAllLiterals() {
	if t != nil {
		t.IsFixed = slices.Repeat([]bool{true}, len(t.Literals))
	}
}
