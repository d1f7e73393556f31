package query

import (
	"context"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/parser"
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

// template is the state of the compilation of a template.
type template struct {
	literals []Literal
	// isVariable marks the literals that have become parameters, and isFixed those that must not.
	isVariable, isFixed []bool
	conversions         []literalConversion
}

type literalConversion struct {
	literalIndex int
	target       *types.Type
	context      builtin.CastContext
	convert      builtin.Unary
}

// bindLiteral returns the parameter that replaces the constant at location, or else constant.
func (c *compiler) bindLiteral(constant *expression, location int32) *expression {
	t := c.template
	if t == nil || c.text == "" {
		return constant
	}
	index, found := slices.BinarySearchFunc(t.literals, int(location), func(literal Literal, start int) int { return literal.Start - start })
	if !found || t.isFixed[index] || !constant.isEqual(newConstant(t.literals[index].Value, t.literals[index].Type)) {
		return constant
	}
	t.isVariable[index] = true
	return newParameter(index, constant.valueType)
}

// convertLiteral returns the parameter that holds a quoted literal after convert.
func (t *template) convertLiteral(e *expression, target *types.Type, context builtin.CastContext, convert builtin.Unary) *expression {
	// The statement depends on the object that a constant names.
	t.isFixed[e.index] = t.isFixed[e.index] || namesObjects(target)
	index := slices.IndexFunc(t.conversions, func(other literalConversion) bool {
		return other.literalIndex == e.index && other.target.Is(target) && other.target.Modifier == target.Modifier && other.context == context
	})
	if index < 0 {
		index, t.conversions = len(t.conversions), append(t.conversions, literalConversion{e.index, target, context, convert})
	}
	return newParameter(len(t.literals)+index, target)
}

// fixLiteralsLike keeps the literals constant that the planner may have to match with those in the stored
// text of an index. t may be nil.
func (t *template) fixLiteralsLike(stored string) {
	if t == nil {
		return
	}
	hasString, hasNumber := strings.Contains(stored, "'"), strings.ContainsAny(stored, "0123456789")
	for index, literal := range t.literals {
		t.isFixed[index] = t.isFixed[index] || hasNumber || hasString && literal.IsString
	}
}

// fixAllLiterals keeps every literal constant. t may be nil.
func (t *template) fixAllLiterals() {
	if t != nil {
		t.isFixed = slices.Repeat([]bool{true}, len(t.literals))
	}
}

// CompileTemplate is Compile for a statement without parameters whose literals are given. isVariable marks the
// literals whose values may differ in the statements that the program runs. After an error, the caller must use Compile.
func (e *Engine) CompileTemplate(ctx context.Context, txn kv.Txn, session *Session, statement *ast.Node, text string, literals []Literal) (p *Program, isVariable []bool, err error) {
	r := e.acquireCompilingRuntime(ctx, txn, session)
	defer e.releaseRuntime(r)
	t := &template{literals: literals, isFixed: make([]bool, len(literals))}
	for isComplete := false; !isComplete; {
		t.isVariable, t.conversions = make([]bool, len(literals)), nil
		if p, err = r.compileSpeculatively(nil, enableVariants(func(c *compiler, p *Program) {
			c.text, c.template = text, t
			if c.planningFrame != nil { // Other sessions read t by now.
				c.template = &template{literals, make([]bool, len(literals)), slices.Clone(t.isFixed), slices.Clone(t.conversions)}
			}
			c.compileStatement(p, statement)
		})); err != nil {
			return nil, nil, err
		}
		isComplete = true
		for index, isFixed := range t.isFixed {
			isComplete = isComplete && (!isFixed || !t.isVariable[index])
		}
	}
	p.conversions = t.conversions
	return p, t.isVariable, nil
}

// BindLiterals returns the value of Request.Literals with which the template p runs the statement that has literals.
func (p *Program) BindLiterals(session *Session, literals []Literal) ([]types.Value, error) {
	values := make([]types.Value, len(literals), len(literals)+len(p.conversions))
	for index, literal := range literals {
		values[index] = literal.Value
	}
	r := &Runtime{statementState: statementState{ctx: foldingContext, session: session}}
	for _, conversion := range p.conversions {
		value, err := conversion.convert(&environmentProbe{Runtime: r, namespace: p.namespace}, values[conversion.literalIndex])
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
