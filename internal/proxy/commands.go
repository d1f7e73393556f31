package proxy

import (
	"encoding/binary"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// isCommand reports whether node concerns the session, so that the proxy runs it.
func isCommand(node *ast.Node) bool {
	switch node.GetNode().(type) {
	case *ast.Node_VariableSetStmt:
		return !parser.IsSetRole(node.GetVariableSetStmt())
	case *ast.Node_DiscardStmt:
		return node.GetDiscardStmt().Target != ast.DiscardMode_DISCARD_TEMP
	case *ast.Node_TransactionStmt, *ast.Node_VariableShowStmt, *ast.Node_ListenStmt, *ast.Node_UnlistenStmt,
		*ast.Node_PrepareStmt, *ast.Node_ExecuteStmt, *ast.Node_DeallocateStmt,
		*ast.Node_DeclareCursorStmt, *ast.Node_FetchStmt, *ast.Node_ClosePortalStmt:
		return true
	}
	return false
}

// runCommand runs the command of p after the queued steps.
func (c *client) runCommand(p *portal) error {
	var (
		tag string
		err error
	)
	node := p.statement.query.command
	if !c.canUndoCommand(node, &c.pipeline.point) {
		c.pipeline.invalidate()
	}
	if node.GetTransactionStmt() == nil {
		if err := c.runBatch(false); err != nil {
			return err
		}
	}
	switch command := node.Node.(type) {
	case *ast.Node_TransactionStmt:
		tag, err = c.runTransactionCommand(command.TransactionStmt)
	case *ast.Node_VariableSetStmt:
		tag, err = c.runSet(command.VariableSetStmt)
	case *ast.Node_VariableShowStmt:
		tag = "SHOW"
		err = c.runShow(p, command.VariableShowStmt)
	case *ast.Node_UnlistenStmt:
		tag, err = "UNLISTEN", c.addChannelChange(channelChange{name: command.UnlistenStmt.Conditionname})
	case *ast.Node_ListenStmt:
		tag, err = "LISTEN", c.addChannelChange(channelChange{name: command.ListenStmt.Conditionname, isListen: true})
	case *ast.Node_PrepareStmt:
		tag = "PREPARE"
		err = c.runPrepare(command.PrepareStmt)
	case *ast.Node_ExecuteStmt:
		return c.runExecute(p, command.ExecuteStmt)
	case *ast.Node_DeallocateStmt:
		tag, err = c.runDeallocate(command.DeallocateStmt)
	case *ast.Node_DiscardStmt:
		tag, err = c.runDiscard(command.DiscardStmt.Target)
	case *ast.Node_DeclareCursorStmt:
		tag = "DECLARE CURSOR"
		err = c.runDeclare(p, command.DeclareCursorStmt)
	case *ast.Node_FetchStmt:
		tag, err = c.runFetch(p, command.FetchStmt)
	case *ast.Node_ClosePortalStmt:
		tag, err = c.runCloseCursor(command.ClosePortalStmt.Portalname)
	}
	switch {
	case err == nil && !p.isSuspended:
		start := len(c.output)
		c.output = pgwire.AppendCommandComplete(c.output, tag)
		p.recordCompletion(c.output[start:])
	case err == nil:
		err = c.sendCommandOutput(p, pgwire.AppendCommandComplete(nil, tag))
	case p.isSuspended:
		c.retractSuspension()
	}
	return err
}

// sendCommandOutput delivers messages of the command of p, and buffers those past the row limit of its Execute.
func (c *client) sendCommandOutput(p *portal, messages []byte) error {
	return c.portals.bufferOutput(p, c.deliverRows(p, messages, false))
}

// describeCommand returns the description of a query that is not remote.
func (c *client) describeCommand(q *query, needsParameters bool) (_ *protocol.Description, err error) {
	description := &protocol.Description{ParameterTypes: encodeTypes(q.definition.ParameterTypes)}
	switch command := q.command.GetNode().(type) {
	case *ast.Node_VariableShowStmt:
		description.Columns = pgwire.EncodeColumns(getShowColumns(command.VariableShowStmt))
	case *ast.Node_ExecuteStmt:
		if err := c.runBatch(false); err != nil {
			return nil, err
		}
		if target := c.statements[command.ExecuteStmt.Name]; target != nil {
			description.Columns = target.description.GetColumns()
		}
	case *ast.Node_DeclareCursorStmt:
		if needsParameters {
			description.ParameterTypes, err = c.describeCursorParameters(q)
		}
	case *ast.Node_FetchStmt:
		if cursor := c.portals.named[command.FetchStmt.Portalname]; cursor != nil && !command.FetchStmt.Ismove {
			description.Columns = cursor.statement.description.GetColumns()
		}
	}
	return description, err
}

func encodeTypes(oids []types.OID) (encoded []byte) {
	for _, oid := range oids {
		encoded = binary.BigEndian.AppendUint32(encoded, oid)
	}
	return encoded
}

// getNestedQuery returns the query of PREPARE or DECLARE.
func (c *client) getNestedQuery(statement *ast.Node, parameterTypes []types.OID) (*query, error) {
	text, err := catalog.DeparseStatement(statement)
	if err != nil {
		return nil, err
	}
	return c.getQuery([]byte(text), encodeTypes(parameterTypes))
}

func (c *client) runPrepare(statement *ast.PrepareStmt) error {
	// A type that is not built in is inferred from a cast, because only nodes have the catalog.
	parameterTypes, typeNames := make([]types.OID, len(statement.Argtypes)), map[int]string{}
	for index, argument := range statement.Argtypes {
		names := parser.GetNames(argument.GetTypeName().GetNames())
		var parameterType *types.Type
		if schema, name := catalog.SplitName(names); schema == "" || schema == "pg_catalog" {
			parameterType = types.LookupName(name)
		}
		if parameterType != nil && len(argument.GetTypeName().ArrayBounds) > 0 {
			parameterType = parameterType.GetArrayType()
		}
		if parameterType != nil {
			parameterTypes[index] = parameterType.OID
			continue
		}
		if err := castParameter(statement.Query, index+1, argument.GetTypeName()); err != nil {
			return err
		}
		typeName, err := deparseTypeName(argument.GetTypeName())
		if err != nil {
			return err
		}
		typeNames[index] = typeName
	}
	q, err := c.getNestedQuery(statement.Query, parameterTypes)
	if err != nil {
		return err
	}
	return c.addStatement(statement.Name, q, typeNames)
}

func deparseTypeName(typeName *ast.TypeName) (string, error) {
	null := &ast.Node{Node: &ast.Node_AConst{AConst: &ast.A_Const{Isnull: true}}}
	cast, err := catalog.DeparseExpression(&ast.Node{Node: &ast.Node_TypeCast{TypeCast: &ast.TypeCast{Arg: null, TypeName: typeName}}})
	return strings.TrimPrefix(cast, "NULL::"), err
}

// castParameter wraps each reference to parameter number in statement in a cast to typeName.
func castParameter(statement *ast.Node, number int, typeName *ast.TypeName) error {
	var references []*ast.Node
	err := protorange.Range(statement.ProtoReflect(), func(path protopath.Values) error {
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if node, _ := message.Interface().(*ast.Node); int(node.GetParamRef().GetNumber()) == number {
				references = append(references, node)
			}
		}
		return nil
	})
	if len(references) == 0 {
		return sqlerr.NewUnsupported("unused parameter $%d of a type that is not built in", number)
	}
	for _, node := range references {
		node.Node = &ast.Node_TypeCast{TypeCast: &ast.TypeCast{Arg: &ast.Node{Node: node.Node}, TypeName: typeName}}
	}
	return err
}

func (c *client) runExecute(p *portal, statement *ast.ExecuteStmt) error {
	target, err := c.findStatement([]byte(statement.Name))
	if err != nil {
		return err
	}
	if !target.query.isRemote() || len(p.statement.query.definition.ParameterTypes) > 0 {
		return sqlerr.NewUnsupported("EXECUTE of a session command, or with protocol parameters,")
	}
	if expected := len(target.description.ParameterTypes) / 4; expected != len(statement.Params) {
		return sqlerr.New(sqlerr.SyntaxError, `wrong number of parameters for prepared statement "%s"`, statement.Name).
			WithDetail("Expected %d parameters but got %d.", expected, len(statement.Params))
	}
	arguments := make([]*protocol.Argument, len(statement.Params))
	for index, expression := range statement.Params {
		arguments[index] = &protocol.Argument{TypeName: target.typeNames[index]}
		arguments[index].Expression, err = catalog.DeparseExpression(expression)
		if err != nil {
			return err
		}
	}
	return c.queueExecute(p, target, arguments)
}

func (c *client) runDeallocate(statement *ast.DeallocateStmt) (tag string, err error) {
	if statement.Isall {
		c.removeNamedStatements()
		return "DEALLOCATE ALL", nil
	}
	_, err = c.findStatement([]byte(statement.Name))
	if err == nil {
		c.removeStatement(statement.Name)
	}
	return "DEALLOCATE", err
}

func (c *client) removeNamedStatements() {
	for name := range c.statements {
		if name != "" {
			c.removeStatement(name)
		}
	}
}

func (c *client) runDiscard(target ast.DiscardMode) (tag string, err error) {
	switch target {
	case ast.DiscardMode_DISCARD_ALL:
		if t := &c.transaction; t.isExplicit || t.isImplicitBlock {
			return "", sqlerr.New(sqlerr.ActiveSQLTransaction, "DISCARD ALL cannot run inside a transaction block")
		}
		// No rollback undoes it, and the next statement of a pipeline starts a new transaction.
		if err := c.addChannelChange(channelChange{}); err != nil {
			return "", err
		}
		if err := c.commitTransaction(); err != nil {
			return "", err
		}
		c.removeNamedStatements()
		c.releaseLocks()
		c.dropTemporarySchema()
		c.portals.removeFunc(func(*portal) bool { return true })
		c.restoreSessionSettings(c.initialSettings)
		c.sequences = nil
	case ast.DiscardMode_DISCARD_SEQUENCES:
		c.sequences = nil
	default: // a connection has no plans of its own
	}
	return strings.ReplaceAll(target.String(), "_", " "), nil
}
