// Package schemacheck finds what Spate would refuse in a dump of PostgreSQL, by restoring its schema in memory.
package schemacheck

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/protocol/settings"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Problem is a construct that Spate refuses.
type Problem struct {
	Line int
	// Subject is the start of the statement.
	Subject string
	Err     *sqlerr.Error
	// IsUnchecked means that Err is no refusal, but has prevented the complete check of a query.
	IsUnchecked bool
	// IsUnlogged means that Err is no refusal, but names a table that a subscription omits.
	IsUnlogged bool
}

// IsRefusal reports whether p is more than a warning.
func (p Problem) IsRefusal() bool { return !p.IsUnchecked && !p.IsUnlogged }

// String returns one line.
func (p Problem) String() string {
	if p.IsUnchecked {
		return fmt.Sprintf("line %d: %s: warning: a query was not fully checked, because %s in the dump", p.Line, p.Subject, p.Err.Message)
	} else if p.IsUnlogged {
		return fmt.Sprintf("line %d: %s: warning: %s", p.Line, p.Subject, p.Err.Message)
	}
	return fmt.Sprintf("line %d: %s: %s (SQLSTATE %s)", p.Line, p.Subject, p.Err.Message, p.Err.Code)
}

type checker struct {
	ctx     context.Context
	db      kv.DB
	engine  *sql.Engine
	session sql.Session
	// current locates the statement that is being checked, and routines the one that created each routine.
	current  Problem
	routines map[types.OID]Problem
	problems []Problem
}

// Check returns the problems of a plain SQL dump, in the order of their lines. It does not check rows.
func Check(ctx context.Context, dump io.Reader) ([]Problem, error) {
	reader := &statementReader{input: bufio.NewReader(dump)}
	if start, _ := reader.input.Peek(512); bytes.IndexByte(start, 0) >= 0 {
		return nil, errors.New("the dump is not plain SQL in UTF-8; convert an archive with pg_restore --schema-only --file=schema.sql")
	}
	db, initial := kvtest.New(), settings.New(catalog.BootstrapRoleName, catalog.DefaultDatabaseName)
	c := &checker{ctx: ctx, db: db, engine: sql.NewEngine(db, sql.Options{}), routines: map[types.OID]Problem{}, session: sql.Session{
		User: initial.User, UserOID: catalog.BootstrapRoleOID, Database: initial.Database, Settings: &sessionSettings{Current: initial, Session: initial}, TransactionTime: time.Now(),
	}}
	for isEmpty := true; ctx.Err() == nil; {
		statements, line, err := reader.readStatements()
		if syntaxErr, isSyntaxErr := errors.AsType[*sqlerr.Error](err); isSyntaxErr {
			c.problems = append(c.problems, Problem{Line: line, Subject: "statement", Err: syntaxErr})
		} else if errors.Is(err, io.EOF) {
			if isEmpty && len(c.problems) == 0 {
				return nil, errors.New("the dump has no statement; check whether pg_dump has failed")
			}
			err = c.checkRoutines()
			slices.SortStableFunc(c.problems, func(a, b Problem) int { return a.Line - b.Line })
			return c.problems, err
		} else if err != nil {
			return nil, err
		}
		for _, statement := range statements {
			c.current, isEmpty = Problem{Line: line, Subject: getSubject(statement.Text)}, false
			c.checkStatement(statement)
		}
	}
	return nil, ctx.Err()
}

func getSubject(text string) string {
	const maxWordCount = 6
	head, _, _ := strings.Cut(text, "(")
	words := strings.Fields(head)
	return strings.Join(words[:min(len(words), maxWordCount)], " ")
}

// sessionSettings implements sql.Settings.
type sessionSettings settings.State

func (s *sessionSettings) GetSetting(name string) (string, bool) { return s.Current.Get(name) }

func (s *sessionSettings) SetSetting(name, value string, _ bool) error {
	return (*settings.State)(s).Set(name, value, false)
}

func (s *sessionSettings) SetTemporarySchema(name string) error {
	(*settings.State)(s).SetTemporarySchema(name)
	return nil
}

func (s *sessionSettings) SaveSettings() (restore func()) {
	saved := *s
	return func() { *s = saved }
}

// reportError records err, which may be nil, once for the current statement.
func (c *checker) reportError(err error) {
	problem := c.current
	problem.Err = sqlerr.Convert(err)
	if err != nil && !slices.ContainsFunc(c.problems, func(other Problem) bool { return other.String() == problem.String() }) {
		c.problems = append(c.problems, problem)
	}
}

// reportUnsupported ignores other errors, which can depend on the caller of a routine or on the rows.
func (c *checker) reportUnsupported(err error) {
	if err != nil && sqlerr.GetCode(err) == sqlerr.FeatureNotSupported {
		c.reportError(err)
	}
}

func (c *checker) runTransaction(run func(txn kv.Txn) error) error {
	txn, err := c.db.Begin(c.ctx, kv.Options{})
	if err != nil {
		return err
	}
	defer txn.Rollback()
	if err := run(txn); err != nil {
		return err
	}
	return txn.Commit(c.ctx, kv.RequestRecord{})
}

var missingRole = regexp.MustCompile(`^role "(.*)" does not exist$`)

// execute first creates the roles that text names, because a dump omits them.
func (c *checker) execute(text string) error {
	err := c.runTransaction(func(txn kv.Txn) error { return c.executeInTransaction(txn, text) })
	if err == nil {
		return nil
	}
	if match := missingRole.FindStringSubmatch(sqlerr.Convert(err).Message); match != nil && c.execute("CREATE ROLE "+types.QuoteIdentifier(match[1])) == nil {
		return c.execute(text)
	}
	return err
}

func (c *checker) executeInTransaction(txn kv.Txn, text string) error {
	statement, err := c.engine.Prepare(txn, &c.session, text, nil)
	if err == nil {
		_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{})
	}
	return err
}

func deparseStatement(node *ast.Node) (string, error) {
	return oliphant.Deparse(&ast.ParseResult{Stmts: []*ast.RawStmt{{Stmt: node}}})
}

func (c *checker) executeNode(node *ast.Node) error {
	text, err := deparseStatement(node)
	if err != nil {
		return err
	}
	return c.execute(text)
}

func (c *checker) checkStatement(statement parser.Statement) {
	switch node := statement.Node.Node.(type) {
	case *ast.Node_CopyStmt, *ast.Node_InsertStmt, *ast.Node_TransactionStmt:
	case *ast.Node_VariableSetStmt:
		c.reportError(c.applySetting(node.VariableSetStmt))
	default:
		err := c.execute(statement.Text)
		if !isAboutAbsentObject(statement.Node, err) || !slices.ContainsFunc(c.problems, Problem.IsRefusal) {
			c.reportError(err)
		}
		if err != nil {
			c.createSubstitute(statement.Node)
		} else if statement.Node.GetCreateFunctionStmt() != nil {
			c.reportError(c.locateRoutines())
		}
		c.checkPatterns(statement.Node)
		if statement.Node.GetCreateStmt().GetRelation().GetRelpersistence() == "u" {
			warning := c.current
			warning.IsUnlogged = true
			warning.Err = sqlerr.NewWarning(sqlerr.Warning, "a dump has the rows of an unlogged table, but a subscription needs SET LOGGED first")
			c.problems = append(c.problems, warning)
		}
	}
}

// isAboutAbsentObject reports whether statement, which failed with err, sets only the comment or owner of a refused object.
func isAboutAbsentObject(statement *ast.Node, err error) bool {
	commands := statement.GetAlterTableStmt().GetCmds()
	setsOwner := statement.GetAlterOwnerStmt() != nil || len(commands) == 1 && commands[0].GetAlterTableCmd().Subtype == ast.AlterTableType_AT_ChangeOwner
	return (setsOwner || statement.GetCommentStmt() != nil) && sqlerr.GetCode(err) != sqlerr.FeatureNotSupported
}

func (c *checker) applySetting(statement *ast.VariableSetStmt) error {
	name := strings.ToLower(statement.Name)
	if statement.Kind != ast.VariableSetKind_VAR_SET_VALUE || name == "role" {
		return nil
	}
	value, err := parser.FormatSetArguments(name, statement.Args)
	if err != nil {
		return err
	}
	return c.session.Settings.SetSetting(name, value, false)
}

// locateRoutines attributes the new routines to the current statement.
func (c *checker) locateRoutines() error {
	return c.runTransaction(func(txn kv.Txn) error {
		oids, err := c.engine.ListRoutines(txn)
		for _, oid := range oids {
			c.routines[oid] = cmp.Or(c.routines[oid], c.current)
		}
		return err
	})
}
