package builtin

import (
	"net/netip"
	"strconv"

	"spate/internal/sql/types"
)

func init() {
	define("host(inet) text", func(_ Session, inet value) (value, error) {
		return types.NewText(types.FormatAddress(inet.Inet().Addr())), nil
	})
	define("masklen(inet) int4", func(_ Session, inet value) (value, error) { return newInt(inet.Inet().Bits()), nil })
	define("family(inet) int4", func(_ Session, inet value) (value, error) { return newInt(4 + inet.Inet().Addr().BitLen()/64), nil })
	for _, name := range []string{"text", "varchar", "bpchar", "citext"} {
		defineCast("inet", name, Assignment, Immutable, func(_ Session, inet value) (value, error) {
			return getTypeByName(name).ParseText(types.FormatAddress(inet.Inet().Addr())+"/"+strconv.Itoa(inet.Inet().Bits()), nil)
		})
	}
	for name, accepted := range map[string]Ordering{"<<": Greater, "<<=": Greater | Equal, ">>": Less, ">>=": Less | Equal, "&&": Less | Equal | Greater} {
		define(name+"(inet, inet) bool", func(_ Session, left, right value) (value, error) {
			return types.NewBool(areNested(left.Inet(), right.Inet(), accepted)), nil
		})
	}
}

// areNested reports whether one network contains the other, and their mask lengths compare as accepted.
func areNested(left, right netip.Prefix, accepted Ordering) bool {
	return left.Overlaps(right) && accepted.Accepts(types.Compare(newInt(left.Bits()), newInt(right.Bits())))
}
