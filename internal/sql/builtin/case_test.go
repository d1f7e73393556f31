package builtin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// testCase is one input conversion, cast or call, in a form that both PostgreSQL and this package evaluate.
type testCase struct {
	// Name is a function or an operator, inputName or castName.
	Name string `json:"name"`
	// Types holds the types of the arguments, followed by the target of a cast.
	Types []string `json:"types"`
	// Rows holds the arguments as text, nil for NULL. Only an aggregate has several rows.
	Rows [][]*string `json:"rows"`
	Zone string      `json:"zone,omitempty"`
	// Expected is PostgreSQL's outcome: an SQLSTATE, or the result types and rows.
	Expected string `json:"expected"`
}

const (
	inputName = "input"
	castName  = "cast"

	createTypes = "CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy'); CREATE TYPE pair AS (id int, label text)"
)

var (
	moodType = types.NewEnumType(90001, 90002, "mood", []types.EnumMember{{Label: "sad", Order: 1}, {Label: "ok", Order: 5}, {Label: "happy", Order: 9}})
	pairType = types.NewCompositeType(90003, 90004, "pair", []types.Field{{Name: "id", Type: types.Int4}, {Name: "label", Type: types.Text}})

	plainTypes = []*sqlType{
		types.Bool, types.Int2, types.Int4, types.Int8, types.Float4, types.Float8, types.Numeric, types.Text, types.Varchar,
		types.Bpchar, types.Name, types.Bytea, types.UUID, types.Date, types.Time, types.Timestamp, types.TimestampTZ,
		types.Interval, types.JSON, types.JSONB, types.ObjectID, types.Inet, moodType, pairType, types.Int4.GetArrayType(),
		types.Text.GetArrayType(), types.Numeric.GetArrayType(),
	}
	modifiedTypes = []*sqlType{
		withModifier(types.Varchar, 3), withModifier(types.Bpchar, 4), withModifier(types.Numeric, 6, 2), withModifier(types.Numeric, 3, -1),
		withModifier(types.Numeric, 2, 4), withModifier(types.Timestamp, 2), withModifier(types.TimestampTZ, 0), withModifier(types.Time, 3),
		withModifier(types.Interval, 1<<3), withModifier(types.Interval, 1<<2|1<<1), withModifier(types.Interval, 1<<11|1<<12, 1),
		withModifier(types.Varchar.GetArrayType(), 2),
	}
)

func withModifier(t *sqlType, arguments ...int32) *sqlType {
	modified, err := t.WithModifierArguments(arguments)
	if err != nil {
		panic(err)
	}
	return modified
}

var testTypes = func() map[string]*sqlType {
	byName := map[string]*sqlType{}
	for _, t := range slices.Concat(types.ListBuiltin(), plainTypes, modifiedTypes) {
		byName[t.String()] = t
		if t.Modifier == types.NoModifier {
			byName[t.Name] = t
		}
	}
	return byName
}()

// testSession has a time zone and nothing else.
type testSession struct {
	Session
	zone *time.Location
}

func (s testSession) GetTimeZone() *time.Location { return s.zone }
func (testSession) Yield() error                  { return nil }
func (testSession) GetContext() context.Context   { return context.Background() }

// formatSQL returns the query that evaluates c.
func (c testCase) formatSQL() string {
	formatRow := func(row []*string) []string {
		literals := make([]string, len(row))
		for index, text := range row {
			if literals[index] = "NULL"; text != nil {
				literals[index] = types.QuoteLiteral(*text)
			}
			if c.Types[index] != "unknown" {
				literals[index] += "::" + c.Types[index]
			}
		}
		return literals
	}
	arguments, function := formatRow(c.Rows[0]), `pg_catalog."`+c.Name+`"`
	switch {
	case c.Name == inputName:
		return "SELECT " + arguments[0]
	case c.Name == castName:
		return "SELECT " + arguments[0] + "::" + c.Types[1]
	case isOperatorName(c.Name):
		return "SELECT " + strings.Join(slices.Insert(arguments, len(arguments)-1, c.Name), " ")
	case IsSetReturning(c.Name):
		return "SELECT * FROM " + function + "(" + strings.Join(arguments, ", ") + ")"
	case IsAggregate(c.Name):
		rows := make([]string, len(c.Rows))
		for index, row := range c.Rows {
			rows[index] = strings.Join(formatRow(row), ", ")
		}
		columns := strings.Join([]string{"a", "b", "c"}[:len(arguments)], ", ")
		return fmt.Sprintf("SELECT %s(%s) FROM (VALUES (%s)) t(%[2]s)", function, columns, strings.Join(rows, "), ("))
	}
	return "SELECT " + function + "(" + strings.Join(arguments, ", ") + ")"
}

// errTooLarge ends a case whose result is too large to be worth comparing.
var errTooLarge = sqlerr.New(sqlerr.ProgramLimitExceeded, "result is too large")

// evaluate returns this package's outcome, in the form of Expected.
func (c testCase) evaluate() string {
	zone, err := types.LoadTimeZone(c.Zone)
	if err != nil {
		zone = time.UTC
	}
	session := testSession{zone: zone}
	columns, rows, err := c.run(session)
	if err != nil {
		return sqlerr.GetCode(err)
	}
	names, texts := make([]string, len(columns)), make([][][]byte, len(rows))
	for column, t := range columns {
		names[column] = t.GetSQLName()
		for index, row := range rows {
			var text []byte
			if !row[column].IsNull() {
				text = t.AppendText([]byte{}, row[column], session)
			}
			if texts[index] = append(texts[index], text); len(text) > 2000 {
				return errTooLarge.Code
			}
		}
	}
	if c.hasBinaryOutcome() {
		texts = append(texts, [][]byte{fmt.Appendf([]byte{}, "%x", columns[0].AppendBinary(nil, rows[0][0]))})
	}
	return formatOutcome(names, texts)
}

func (c testCase) hasBinaryOutcome() bool { return c.Name == inputName && c.Rows[0][0] != nil }

func formatOutcome(typeNames []string, rows [][][]byte) string {
	outcome := strings.Join(typeNames, ", ") + ":"
	for _, text := range slices.Concat(rows...) {
		if text == nil {
			outcome += " NULL"
		} else {
			outcome += " <" + string(text) + ">"
		}
	}
	return outcome
}

func (c testCase) run(session Session) (columns []*sqlType, rows [][]value, err error) {
	argumentTypes := make([]*sqlType, len(c.Rows[0]))
	for index := range argumentTypes {
		argumentTypes[index] = testTypes[c.Types[index]]
	}
	inputs := make([][]value, len(c.Rows))
	for rowIndex, row := range c.Rows {
		for _, text := range row {
			input := null
			if text != nil {
				input = types.NewText(*text)
			}
			inputs[rowIndex] = append(inputs[rowIndex], input)
		}
	}
	if err := castRows(session, inputs, slices.Repeat([]*sqlType{types.Unknown}, len(argumentTypes)), argumentTypes); err != nil {
		return nil, nil, err
	}
	var function *Function
	switch {
	case c.Name == inputName || c.Name == castName:
		columns = []*sqlType{testTypes[c.Types[len(c.Types)-1]]}
		return columns, inputs, castRows(session, inputs, argumentTypes, columns)
	case !isOperatorName(c.Name):
		function, err = ResolveFunction(c.Name, argumentTypes)
	case len(argumentTypes) == 1:
		function, err = ResolveOperator(c.Name, nil, argumentTypes[0])
	default:
		function, err = ResolveOperator(c.Name, argumentTypes[0], argumentTypes[1])
	}
	if err != nil {
		return nil, nil, err
	}
	if err := castRows(session, inputs, argumentTypes, function.Arguments); err != nil {
		return nil, nil, err
	}
	columns = []*sqlType{function.Result}
	if function.Columns != nil {
		columns = nil
		for _, column := range function.Columns {
			columns = append(columns, column.Type)
		}
	}
	if function.CallSet != nil && function.Result.Kind == types.KindRecord && function.Columns == nil {
		return nil, nil, errTooLarge // SELECT * expands the record, which is the planner's job.
	}
	rows, err = callFunction(session, function, inputs)
	return columns, rows, err
}

func castRows(session Session, rows [][]value, sources, targets []*sqlType) error {
	for _, row := range rows {
		for index := range row {
			cast, err := ResolveCast(sources[index], targets[index], Explicit)
			if err != nil {
				return err
			}
			if row[index], err = cast.Apply(session, row[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func callFunction(session Session, function *Function, inputs [][]value) (rows [][]value, err error) {
	inputs = slices.DeleteFunc(inputs, func(row []value) bool { return function.Strict && countNulls(row) > 0 })
	result := null
	switch {
	case function.NewAggregator != nil:
		aggregator := function.NewAggregator()
		for _, row := range inputs {
			if err := aggregator.Add(session, row); err != nil {
				return nil, err
			}
		}
		result, err = aggregator.GetResult()
	case function.CallSet != nil:
		for _, arguments := range inputs {
			err = errors.Join(err, function.CallSet(session, arguments, func(row []value) error {
				if rows = append(rows, slices.Clone(row)); len(rows) > 50 {
					return errTooLarge
				}
				return nil
			}))
		}
		return rows, err
	case len(inputs) > 0:
		result, err = function.Call(session, inputs[0])
	}
	return [][]value{{result}}, err
}

func (testSession) GetSetting(string) (string, bool) { return "", false }
