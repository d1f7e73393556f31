package parser

import (
	"strconv"
	"strings"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// IsSetRole reports whether statement, which may be nil, is SET ROLE with the name of a role.
func IsSetRole(statement *ast.VariableSetStmt) bool {
	return strings.EqualFold(statement.GetName(), "role") && statement.Kind == ast.VariableSetKind_VAR_SET_VALUE &&
		statement.Args[0].GetAConst().GetSval().GetSval() != "none"
}

// FormatSetArguments returns the value that the arguments of SET give to the parameter called name.
func FormatSetArguments(name string, arguments []*ast.Node) (string, error) {
	if len(arguments) > 1 && name != "search_path" && name != "datestyle" {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "SET %s takes only one argument", name)
	}
	if len(arguments) == 1 && name == "timezone" && arguments[0].GetTypeCast() != nil {
		return formatZoneInterval(arguments[0].GetTypeCast())
	}
	values := make([]string, len(arguments))
	for index, argument := range arguments {
		switch constant := argument.GetAConst().GetVal().(type) {
		case *ast.A_Const_Ival:
			values[index] = strconv.Itoa(int(constant.Ival.Ival))
		case *ast.A_Const_Fval:
			values[index] = constant.Fval.Fval
		case *ast.A_Const_Sval:
			if values[index] = constant.Sval.Sval; name == "search_path" {
				values[index] = types.QuoteIdentifier(values[index])
			}
		default:
			return "", sqlerr.NewUnsupported("this kind of value in SET %s", name)
		}
	}
	return strings.Join(values, ", "), nil
}

// formatZoneInterval converts the literal of SET TIME ZONE INTERVAL to a number of hours.
func formatZoneInterval(cast *ast.TypeCast) (_ string, err error) {
	text, intervalType := cast.Arg.GetAConst().GetSval().GetSval(), types.Interval
	if modifiers := cast.TypeName.GetTypmods(); len(modifiers) > 0 {
		intervalType, err = intervalType.WithModifierArguments(collect.Map(modifiers, func(node *ast.Node) int32 { return node.GetAConst().GetIval().GetIval() }))
		if err != nil {
			return "", err
		}
	}
	value, err := intervalType.ParseText(text, nil)
	if err != nil {
		return "", err
	}
	offset := value.Interval()
	if offset.Months != 0 || offset.Days != 0 {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, `time zone interval "%s" must not have months or days`, text)
	}
	return strconv.FormatFloat(float64(offset.Microseconds)/float64(time.Hour/time.Microsecond), 'f', -1, 64), nil
}
