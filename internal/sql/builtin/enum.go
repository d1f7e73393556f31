package builtin

import (
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineEach("enum_first enum_last", "T(anyenum) anyenum stable nonstrict", func(resolved *Function) any {
		members := resolved.Result.Members
		return func(Session, value) (value, error) {
			switch {
			case len(members) == 0:
				return null, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "enum %s contains no values", resolved.Result)
			case resolved.Name == "enum_first":
				return types.NewInt(members[0].Order), nil
			}
			return types.NewInt(members[len(members)-1].Order), nil
		}
	})
	defineOptional("enum_range(anyenum [anyenum]) anyarray stable nonstrict", func(resolved *Function) any {
		return func(_ Session, bounds []value) (value, error) {
			var elements []value
			for _, member := range resolved.Arguments[0].Members {
				element := types.NewInt(member.Order)
				if len(bounds) == 1 || (bounds[0].IsNull() || bounds[0].Int() <= member.Order) && types.Compare(element, bounds[1]) <= 0 {
					elements = append(elements, element)
				}
			}
			return types.NewArray(elements), nil
		}
	})
}
