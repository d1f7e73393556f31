package sql

import (
	"context"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/sqlerr"
)

// newTemplateKey returns key with a placeholder in place of each literal that isVariable marks, or of every
// literal if isVariable is nil. A placeholder keeps the type and the sign, on which the plan and the syntax depend.
func newTemplateKey(key cacheKey, literals []bind.Literal, isVariable []bool) cacheKey {
	var text strings.Builder
	text.Grow(len(key.text) + 8*len(literals))
	end := 0
	for index, literal := range literals {
		if isVariable == nil || isVariable[index] {
			text.WriteString(key.text[end:literal.Start])
			if key.text[literal.Start] == '-' {
				text.WriteByte('-')
			}
			text.WriteByte(0)
			text.WriteString(literal.Type.Name)
			text.WriteByte(0)
			end = literal.End
		}
	}
	text.WriteString(key.text[end:])
	key.text, key.isTemplate = text.String(), true
	return key
}

// prepareFromTemplate returns nil if the statement with the text of key has to be compiled with its constants,
// which also reports its errors.
//
// The entry for the statement's shape, in which every literal is a placeholder, says which literals are variable.
// If only some are, another entry holds the template for the values of the others.
func (e *Engine) prepareFromTemplate(ctx context.Context, txn kv.Txn, session *Session, key cacheKey, parse parseFunc) (statement *Statement, err error) {
	defer sqlerr.RecoverPanic(&err)
	literals, catalog := bind.FindLiterals(key.text), txn.GetCatalog()
	if len(literals) == 0 || catalog.Uncommitted {
		return nil, nil
	}
	shapeKey := newTemplateKey(key, literals, nil)
	template := e.cache.find(shapeKey, catalog)
	switch {
	case template == nil:
	case !slices.Contains(template.isVariable, true):
		return nil, nil
	case slices.Contains(template.isVariable, false):
		template = e.cache.find(newTemplateKey(key, literals, template.isVariable), catalog)
	}
	if template == nil {
		node, err := parse(key.text)
		if err != nil {
			return nil, nil //nolint:nilerr // Engine.compile reports the error, unless it can read the text as literal rows.
		}
		if template = e.compileTemplate(ctx, txn, session, node, key.text, literals); template.program == nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		e.cache.add(shapeKey, template)
		if template.program == nil {
			return nil, nil
		} else if slices.Contains(template.isVariable, false) {
			e.cache.add(newTemplateKey(key, literals, template.isVariable), template)
		}
	}
	bound := *template
	if bound.literals, err = template.program.BindLiterals(session, literals); err != nil {
		return nil, nil //nolint:nilerr // Compiling the constant reports the error with its position.
	}
	return &bound, nil
}

// compileTemplate returns a statement without a program if no literal can be variable.
func (e *Engine) compileTemplate(ctx context.Context, txn kv.Txn, session *Session, node *ast.Node, text string, literals []bind.Literal) *Statement {
	template := &Statement{catalog: txn.GetCatalog()}
	if p, isVariable, err := e.queries.CompileTemplate(ctx, txn, session, node, text, literals); err == nil && slices.Contains(isVariable, true) {
		template.Columns, template.program, template.isVariable = p.Columns, p, isVariable
	}
	return template
}
