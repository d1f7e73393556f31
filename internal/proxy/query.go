package proxy

import (
	"strings"
	"sync/atomic"

	"github.com/maypok86/otter/v2"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/protocol"
	"spate/internal/sql/ddl"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	// queryOverheadBytes estimates the memory of a query beside its text.
	queryOverheadBytes = 1 << 10
	// maxCachedTextBytes bounds the statements that the proxy shares and that nodes remember.
	maxCachedTextBytes = 16 << 10
	// tokenBytes estimates the memory of a syntax tree per token, with that to build and print it.
	tokenBytes = 384
)

// query is one statement, and what the proxy has recorded about it. Connections share it.
type query struct {
	// id is 0 if the query is not cached.
	id         uint64
	definition *protocol.Statement
	statementClass
	// description is the last one that a node has confirmed. Every Parse message checks it at a node.
	description atomic.Pointer[protocol.Description]
	predictor   routePredictor
	// treeBytes estimates the memory of command.
	treeBytes int
}

// statementClass is what a proxy needs of a syntax tree.
type statementClass struct {
	// command is set if the proxy runs the statement itself.
	command *ast.Node
	isEmpty bool
	isCopy  bool
	// isStandalone is set if the statement cannot run in a transaction block, and so commits at its Execute.
	isStandalone bool
	// startsLikeQuery is a hint that the statement does not write, which only a node can verify.
	startsLikeQuery bool
}

func (q *query) isRemote() bool { return q.command == nil && !q.isEmpty }

// releasesMemory reports whether q is a command with which a client frees its statements, portals or cursors.
func (q *query) releasesMemory() bool {
	switch q.command.GetNode().(type) {
	case *ast.Node_TransactionStmt, *ast.Node_FetchStmt, *ast.Node_ClosePortalStmt, *ast.Node_DeallocateStmt, *ast.Node_DiscardStmt:
		return true
	}
	return false
}

// queryCache is keyed by the part of a Parse message after the name.
type queryCache struct {
	entries *otter.Cache[string, *query]
	// shapes serves the statements without parameters. See extractLiterals.
	shapes *otter.Cache[string, *routePredictor]
	lastID atomic.Uint64
}

func newQueryCache(maxBytes int64) *queryCache {
	return &queryCache{
		entries: newTextCache(maxBytes, func(q *query) int { return q.treeBytes }),
		shapes:  newTextCache(maxBytes, func(*routePredictor) int { return 0 }),
	}
}

func newTextCache[V any](maxBytes int64, getSize func(V) int) *otter.Cache[string, V] {
	return otter.Must(&otter.Options[string, V]{
		MaximumWeight: uint64(maxBytes),
		Weigher:       func(key string, value V) uint32 { return uint32(len(key) + getSize(value) + queryOverheadBytes) },
		Executor:      func(task func()) { task() },
	})
}

// getQuery returns the query for text, which holds at most one statement, with the declared parameter
// types as in protocol.Description.
func (c *client) getQuery(text, parameterTypes []byte) (*query, error) {
	cache := c.proxy.queries
	key := string(text) + "\x00" + string(parameterTypes)
	if q, found := cache.entries.GetIfPresent(key); found {
		return q, nil
	}
	q, err := c.newQuery(key[:len(text)])
	if err != nil {
		return nil, err
	}
	q.definition.ParameterTypes = protocol.DecodeTypes(parameterTypes)
	if len(key) <= maxCachedTextBytes {
		q.id = cache.lastID.Add(1)
		q, _ = cache.entries.SetIfAbsent(key, q)
	}
	return q, nil
}

// newQuery classifies text. It parses only the statements that start like a command, a standalone statement or COPY.
func (c *client) newQuery(text string) (*query, error) {
	if len(text) > parser.MaxTextBytes {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded,
			"statement size of %d bytes exceeds the limit of %d bytes", len(text), parser.MaxTextBytes)
	}
	if err := types.ValidateEncoding(text); err != nil {
		return nil, err
	}
	q := &query{definition: &protocol.Statement{Text: text}}
	if keyword := findFirstKeyword(text); !mayBeCommand(keyword) {
		q.isCopy = strings.EqualFold(keyword, "copy")
		q.startsLikeQuery = keyword[0] == '(' || isOneOf(keyword, "select", "with", "values", "table", "explain")
		if isOneOf(keyword, "create", "drop", "vacuum", "copy") {
			node, err := parseText(c, text, (*parser.Cancelable).ParseOne)
			if getErrorCode(err) == sqlerr.QueryCanceled { // a node reports any other error
				return nil, err
			}
			q.isStandalone, q.startsLikeQuery = ddl.IsStandalone(node), parser.IsExport(node.GetCopyStmt())
		}
		return q, nil
	}
	q.treeBytes = estimateTreeBytes(text)
	if err := c.reserveMemory(len(text) + q.treeBytes); err != nil {
		return nil, err
	}
	node, err := parseText(c, text, (*parser.Cancelable).ParseOne)
	if err != nil {
		return nil, err
	}
	q.classify(node)
	return q, nil
}

func (q *statementClass) classify(node *ast.Node) {
	q.isEmpty, q.isCopy, q.isStandalone = node == nil, node.GetCopyStmt() != nil, ddl.IsStandalone(node)
	q.startsLikeQuery = node.GetSelectStmt() != nil || node.GetExplainStmt() != nil || parser.IsExport(node.GetCopyStmt())
	if isCommand(node) {
		q.command = node
	}
}

// findFirstKeyword returns the word or the parenthesis at the start of text, or "" if only the parser can tell.
func findFirstKeyword(text string) string {
	text = skipComments(text)
	if strings.HasPrefix(text, "(") {
		return "("
	}
	length := 0
	for length < len(text) && isLetter(text[length]) {
		length++
	}
	return text[:length]
}

// skipComments skips white space and comments. It stops at a nested or unterminated block comment.
func skipComments(text string) string {
	for {
		text = strings.TrimLeft(text, " \t\n\r\f\v")
		if strings.HasPrefix(text, "--") && strings.ContainsAny(text, "\r\n") {
			text = text[strings.IndexAny(text, "\r\n"):]
		} else if comment, isComment := strings.CutPrefix(text, "/*"); !isComment {
			return text
		} else if comment, rest, found := strings.Cut(comment, "*/"); found && !strings.Contains(comment+"*", "/*") {
			text = rest
		} else {
			return text
		}
	}
}

var commandKeywords = []string{
	"", "abort", "begin", "close", "commit", "deallocate", "declare", "discard", "end", "execute", "fetch",
	"listen", "move", "prepare", "release", "reset", "rollback", "savepoint", "set", "show", "start", "unlisten",
}

func mayBeCommand(keyword string) bool { return isOneOf(keyword, commandKeywords...) }

func isOneOf(keyword string, candidates ...string) bool {
	for _, candidate := range candidates {
		if len(candidate) == len(keyword) && strings.EqualFold(candidate, keyword) {
			return true
		}
	}
	return false
}
