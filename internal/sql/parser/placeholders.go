package parser

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	grammar "github.com/sqlc-dev/oliphant/parser"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

type fragmentKind uint8

const (
	// nameFragment is another spelling of a name, and has no tree.
	nameFragment fragmentKind = iota
	// identifierFragment is a keyword that is used as a name, and has no tree. Its placeholder is quoted.
	identifierFragment
	// callFragment is a call in the syntax of the SQL standard. Its placeholder is a call without arguments.
	callFragment
	// queryFragment is a query in parentheses that begins a larger one.
	queryFragment
	// operandFragment is a query in parentheses that begins an expression or a join. Its placeholder is a name.
	operandFragment
	// separatorFragment is empty, and has no tree. Its placeholder is a COLLATE clause between two operators.
	separatorFragment
	// literalFragment is the part of a string between its delimiters, and has no tree. Its placeholder is a marker of elidedLiterals.
	literalFragment
	// spaceFragment is the comments and white space between two tokens, and has no tree. Its placeholder is a space.
	spaceFragment
)

// fragment is the part of a text between two byte offsets.
type fragment struct {
	kind        fragmentKind
	start, end  int
	placeholder string
	// placeholderStart is the offset of placeholder in the text that the grammar gets.
	placeholderStart int
	// precedesStar keeps an operandFragment from standing for a table, whose name a star can follow.
	precedesStar bool
	// tree becomes nil when it has replaced the placeholder.
	tree *ast.Node
}

// treeAssembler converts the tree of a text with placeholders to that of the original text.
type treeAssembler struct {
	// fragments starts with an empty one at the start of the range.
	fragments []*fragment
	// isVisited guards the nodes that the grammar shares, such as the source of SET (a, b).
	isVisited map[proto.Message]bool
	// repeatedClause names a clause that both a query and the text around its placeholder have.
	repeatedClause string
	// literals is nil without a literalFragment.
	literals *elidedLiterals
}

// parseRange parses prefix followed by text[start:end], in which the fragments inner have been parsed. Locations and the position
// of an error refer to text.
func parseRange(text, prefix string, start, end int, inner []*fragment) (*ast.ParseResult, error) {
	return new(treeAssembler).parseRange(text, prefix, start, end, inner, parseTree)
}

// parseRange is the function parseRange, with parse for the text that has the placeholders.
func (a *treeAssembler) parseRange(text, prefix string, start, end int, inner []*fragment, parse func(string) (*ast.ParseResult, error)) (*ast.ParseResult, error) {
	a.fragments, a.isVisited = append([]*fragment{{start: start, end: start, placeholder: prefix}}, inner...), map[proto.Message]bool{}
	var reduced []byte
	for _, part := range a.fragments {
		reduced = append(reduced, text[start:part.start]...)
		part.placeholderStart, start, reduced = len(reduced), part.end, append(reduced, part.placeholder...)
	}
	reduced = append(reduced, text[start:end]...)
	tree, err := parse(string(reduced))
	if failure, ok := errors.AsType[*grammar.Error](err); ok && failure.Cursorpos > 0 {
		offset := 0
		for range failure.Cursorpos - 1 {
			_, length := utf8.DecodeRune(reduced[offset:])
			offset += length
		}
		failure.Cursorpos = utf8.RuneCountInString(text[:a.convertOffset(offset)]) + 1
	}
	if err != nil {
		return nil, err
	}
	if a.convertTree(tree.ProtoReflect()); a.repeatedClause != "" {
		return nil, &grammar.Error{Message: "multiple " + a.repeatedClause + " clauses not allowed"}
	}
	for _, part := range inner {
		if part.tree != nil { // Only the placeholder is valid there.
			token, _ := splitToken(text[part.start:])
			return nil, &grammar.Error{Message: `syntax error at or near "` + token + `"`, Cursorpos: utf8.RuneCountInString(text[:part.start]) + 1}
		}
	}
	return tree, nil
}

// convertOffset maps an offset within a placeholder to the start of its fragment.
func (a *treeAssembler) convertOffset(offset int) int {
	last := a.fragments[sort.Search(len(a.fragments), func(index int) bool { return a.fragments[index].placeholderStart > offset })-1]
	if distance := offset - last.placeholderStart - len(last.placeholder); distance >= 0 {
		return last.end + distance
	}
	return last.start
}

func isLocationField(field protoreflect.FieldDescriptor) bool {
	name := string(field.Name())
	return field.Kind() == protoreflect.Int32Kind &&
		(strings.HasSuffix(name, "location") || strings.HasSuffix(name, "list_start") || strings.HasSuffix(name, "list_end"))
}

// convertTree converts the locations in message and replaces its placeholders, from the leaves upward.
func (a *treeAssembler) convertTree(message protoreflect.Message) {
	if !message.IsValid() || a.isVisited[message.Interface()] {
		return
	}
	a.isVisited[message.Interface()] = true
	if raw, isStatement := message.Interface().(*ast.RawStmt); isStatement && raw.StmtLen > 0 {
		raw.StmtLen = int32(a.convertOffset(int(raw.StmtLocation+raw.StmtLen)) - a.convertOffset(int(raw.StmtLocation)))
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() != nil && field.IsList():
			for index := range value.List().Len() {
				a.convertTree(value.List().Get(index).Message())
			}
		case field.Message() != nil:
			a.convertTree(value.Message())
		case a.literals != nil && field.Kind() == protoreflect.StringKind && !field.IsList():
			message.Set(field, protoreflect.ValueOfString(a.literals.restoreValue(value.String())))
		case isLocationField(field) && value.Int() > 0:
			message.Set(field, protoreflect.ValueOfInt32(int32(a.convertOffset(int(value.Int())))))
		}
		return true
	})
	switch node := message.Interface().(type) {
	case *ast.SelectStmt:
		a.replaceQuery(node)
	case *ast.Node:
		a.replaceNode(node)
	case *ast.TypeName:
		if name := a.findFragment(nameFragment, node.Location); name != nil {
			name.tree = new(ast.Node) // The keyword cannot name a type.
		}
	}
}

// findFragment returns the fragment of kind that starts at location, or nil.
func (a *treeAssembler) findFragment(kind fragmentKind, location int32) *fragment {
	inner := a.fragments[1:]
	index, found := slices.BinarySearchFunc(inner, int(location), func(part *fragment, start int) int { return cmp.Compare(part.start, start) })
	if !found || inner[index].kind != kind {
		return nil
	}
	return inner[index]
}

// takeTree removes and returns the tree of the result of findFragment, or returns nil.
func (a *treeAssembler) takeTree(kind fragmentKind, location int32) (tree *ast.Node) {
	if part := a.findFragment(kind, location); part != nil {
		tree, part.tree = part.tree, nil
	}
	return tree
}

// replaceQuery keeps the clauses that the text around a placeholder has added to it.
func (a *treeAssembler) replaceQuery(query *ast.SelectStmt) {
	if len(query.TargetList) != 1 {
		return
	}
	original := a.takeTree(queryFragment, query.TargetList[0].GetResTarget().GetLocation()).GetSelectStmt()
	if original == nil {
		return
	}
	query.TargetList, original.LockingClause = nil, append(original.LockingClause, query.LockingClause...)
	if query.LimitOffset != nil && original.LimitOffset != nil {
		a.repeatedClause = "OFFSET"
	} else if query.LimitCount != nil && original.LimitCount != nil {
		a.repeatedClause = "LIMIT"
	}
	if query.LimitOption != ast.LimitOption_LIMIT_OPTION_DEFAULT {
		original.LimitOption = query.LimitOption
	}
	for field, value := range original.ProtoReflect().Range {
		query.ProtoReflect().Set(field, value)
	}
}

func (a *treeAssembler) replaceNode(node *ast.Node) {
	switch content := node.Node.(type) {
	case *ast.Node_FuncCall, *ast.Node_JsonObjectConstructor:
		if call := a.takeTree(callFragment, max(node.GetFuncCall().GetLocation(), node.GetJsonObjectConstructor().GetLocation())); call != nil {
			node.Node = call.Node
		} else if call := node.GetFuncCall(); call != nil && a.findFragment(nameFragment, call.Location) != nil && GetNames(call.Funcname)[0] == "json_object" {
			call.Funcname = slices.Insert(call.Funcname, 0, oliphant.MakeStrNode("pg_catalog")) // as for the keyword
		}
	case *ast.Node_CollateClause:
		if a.findFragment(separatorFragment, content.CollateClause.Location) != nil {
			node.Node = content.CollateClause.Arg.Node
		}
	case *ast.Node_RangeVar:
		if part := a.findFragment(operandFragment, content.RangeVar.Location); content.RangeVar.Schemaname != "" || part != nil && part.precedesStar {
			return
		}
		if query := a.takeTree(operandFragment, content.RangeVar.Location); query != nil {
			node.Node = &ast.Node_RangeSubselect{RangeSubselect: &ast.RangeSubselect{Subquery: query, Alias: content.RangeVar.Alias}}
		}
	case *ast.Node_ColumnRef:
		reference := content.ColumnRef
		if query := a.takeTree(operandFragment, reference.Location); query != nil {
			node.Node = &ast.Node_SubLink{SubLink: &ast.SubLink{SubLinkType: ast.SubLinkType_EXPR_SUBLINK, Subselect: query, Location: reference.Location}}
			if len(reference.Fields) > 1 {
				node.Node = &ast.Node_AIndirection{AIndirection: &ast.A_Indirection{Arg: &ast.Node{Node: node.Node}, Indirection: reference.Fields[1:]}}
			}
		}
	}
}
