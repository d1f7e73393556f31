package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// conversionLog is the state from which a binder with Bindings keeps the conversions of a definition.
type conversionLog struct {
	// syntax holds the node of each expression of a scalar definition.
	syntax map[*tree.Expression]*ast.Node
	// literals holds the values of each quoted constant. BETWEEN, IN and CASE can convert one to several types.
	literals map[*ast.String][]catalog.Literal
	isPinned map[*ast.String]bool
}

// recordSyntax returns e, the meaning of node, or a copy that no other node shares.
func (s *scope) recordSyntax(node *ast.Node, e *tree.Expression) *tree.Expression {
	if !s.isStored || e.IsUnknown() {
		return e
	} else if e.Kind == tree.ParameterKind {
		e = e.WithType(e.ValueType)
	}
	collect.SetEntry(&s.conversions.syntax, e, node)
	return e
}

func (b *Binder) recordImplicitCast(e *tree.Expression, target *types.Type) {
	if node := b.conversions.syntax[e]; node != nil && target.Category != types.CategoryPseudo && target.GetDeclaredOID() != e.ValueType.GetDeclaredOID() {
		b.Bindings.ImplicitCasts[node] = target
	}
}

// pinLiteral adds a conversion of syntax. Once any has depended on the session, syntax gets a text that has the same values in all sessions.
func (b *Binder) pinLiteral(syntax *ast.String, converted catalog.Literal, dependsOnSession bool) {
	log := &b.conversions
	values := slices.Concat(log.literals[syntax], []catalog.Literal{converted})
	collect.SetEntry(&log.literals, syntax, values)
	if collect.SetEntry(&log.isPinned, syntax, log.isPinned[syntax] || dependsOnSession); !log.isPinned[syntax] {
		return
	}
	if collect.All(values, func(value catalog.Literal) bool { return value.Type.Is(converted.Type) }) {
		if dependsOnSession {
			syntax.Sval = converted.Type.FormatText(converted.Value, nil)
		}
		return
	}
	// A local time with its offset is right for timestamptz, and also for the types that ignore the offset.
	local, _ := b.host.NewLiteralEnvironment(b.Namespace, false)
	for _, candidate := range values {
		text := candidate.Type.FormatText(candidate.Value, local)
		if !slices.ContainsFunc(values, func(expected catalog.Literal) bool {
			environment, usage := b.host.NewLiteralEnvironment(b.Namespace, true)
			actual, err := expected.Type.ParseText(text, environment)
			return err != nil || usage.DependsOnSession || types.Compare(actual, expected.Value) != 0
		}) {
			syntax.Sval = text
			return
		}
	}
	panic(failure.NewUnsupported("storing a constant that depends on the session and is read as both %s and %s", values[0].Type, converted.Type))
}
