package builtin

import (
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineEach("json jsonb", "T_populate_record(anyelement, T) anyelement stable nonstrict", func(resolved *Function) any {
		rowType := resolved.Arguments[0]
		if err := checkRowType(rowType); err != nil {
			return err
		}
		return func(session Session, base, document value) (value, error) {
			if document.IsNull() {
				return base, nil
			}
			root, err := document.JSON()
			if err != nil {
				return null, err
			}
			return populateRecord(session, rowType, base, &root)
		}
	})
	defineEach("json jsonb", "T_populate_recordset(anyelement, T) anyelement stable nonstrict set", func(resolved *Function) any {
		rowType := resolved.Arguments[0]
		if err := checkRowType(rowType); err != nil {
			return err
		}
		return func(session Session, arguments []value, emit func([]value) error) error {
			if arguments[1].IsNull() {
				return nil
			}
			root, err := arguments[1].JSON()
			if err == nil {
				err = checkJSONKind(&root, types.JSONArray, "populate a set of records from")
			}
			row := make([]value, 1)
			for index := 0; err == nil && index < len(root.Children); index++ {
				if row[0], err = populateRecord(session, rowType, arguments[0], &root.Children[index]); err == nil {
					err = emit(row)
				}
			}
			return err
		}
	})
}

// escapeKeepingSession makes a field of the type json keep the escapes of a JSON string.
type escapeKeepingSession struct{ Session }

// WithOldJSONStrings returns f as releases up to 0.5.0 had it, if it populates records from json. It has another name, so that a query
// does not take one for the other.
func (f *Function) WithOldJSONStrings() *Function {
	old := *f
	switch old.Name += " with escapes"; f.Name {
	case "json_populate_record":
		old.setImplementation(func(session Session, base, document value) (value, error) {
			return f.Call2(escapeKeepingSession{session}, base, document)
		})
	case "json_populate_recordset":
		old.CallSet = func(session Session, arguments []value, emit func([]value) error) error {
			return f.CallSet(escapeKeepingSession{session}, arguments, emit)
		}
	default:
		return f
	}
	return &old
}

func checkRowType(t *sqlType) error {
	switch {
	case t.Kind != types.KindRecord:
		return sqlerr.New(sqlerr.DatatypeMismatch, "first argument must be a row type, not %s", t.GetSQLName())
	case t.Fields == nil:
		return sqlerr.NewUnsupported("populating a record of unknown type")
	}
	return nil
}

// populateRecord returns base, which may be NULL, with the fields that the object node names.
func populateRecord(session Session, rowType *sqlType, base value, node *jsonNode) (result value, err error) {
	if err := checkJSONKind(node, types.JSONObject, "populate a record from"); err != nil {
		return null, err
	}
	fields := make([]value, len(rowType.Fields))
	if !base.IsNull() {
		copy(fields, base.Elements())
	}
	for index, field := range rowType.Fields {
		if member := findMember(node, field.Name); member != nil {
			if fields[index], err = convertJSONField(session, field.Type, member); err != nil {
				return null, err
			}
		}
	}
	result = types.NewRecord(rowType, fields)
	return result, CheckDomainFields(session, rowType, result)
}

func convertJSONField(session Session, target *sqlType, node *jsonNode) (value, error) {
	switch {
	case node.Kind == types.JSONNull:
		return null, nil
	case node.Kind == types.JSONString || target.Element == nil && target.Kind != types.KindRecord:
		return target.ParseText(getInputText(session, target, node), session)
	case target.Kind == types.KindRecord:
		return populateRecord(session, target, null, node)
	case target.Element.Kind == types.KindRecord:
		return null, sqlerr.NewUnsupported("populating an array of records")
	case node.Kind != types.JSONArray:
		return null, sqlerr.New(sqlerr.InvalidTextRepresentation, "expected JSON array")
	}
	return target.ParseText(formatArrayLiteral(session, target.Element, node), session)
}

// getInputText returns node as the input of target.
func getInputText(session Session, target *sqlType, node *jsonNode) string {
	_, keepsEscapes := session.(escapeKeepingSession)
	if isJSON := target.Is(types.JSON) || target.Is(types.JSONB); node.Kind != types.JSONString || isJSON && keepsEscapes {
		return node.Source
	} else if isJSON {
		return string(types.AppendJSONString(nil, node.Text))
	}
	return node.Text
}

var arrayElementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// formatArrayLiteral returns an array node as the input of an array of element. As in PostgreSQL, the first element
// decides whether the others are further dimensions.
func formatArrayLiteral(session Session, element *sqlType, node *jsonNode) string {
	items := make([]string, len(node.Children))
	for index := range node.Children {
		switch child := &node.Children[index]; {
		case child.Kind == types.JSONNull:
			items[index] = "NULL"
		case child.Kind == types.JSONArray && node.Children[0].Kind == types.JSONArray:
			items[index] = formatArrayLiteral(session, element, child)
		default:
			items[index] = `"` + arrayElementEscaper.Replace(getInputText(session, element, child)) + `"`
		}
	}
	return "{" + strings.Join(items, ",") + "}"
}
