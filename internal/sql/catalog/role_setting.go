package catalog

import (
	"fmt"
	"strconv"
	"strings"

	"spate/internal/sql/types"
)

// roleOIDDelimiter surrounds the OID at the start of a result of FormatRoleSetting.
const roleOIDDelimiter = "\x1f"

// FormatRoleSetting returns the stored value of the parameter "role" after SET ROLE. It has the OID, so that it survives a rename.
func FormatRoleSetting(role *Role) string {
	return fmt.Sprintf("%s%d%[1]s%[3]s", roleOIDDelimiter, role.OID, role.Name)
}

// ParseRoleSetting returns the name that SHOW prints for value. oid is 0 for "none" and for a start-up parameter that names no role.
func ParseRoleSetting(value string) (name string, oid types.OID) {
	if rest, hasOID := strings.CutPrefix(value, roleOIDDelimiter); hasOID {
		digits, name, _ := strings.Cut(rest, roleOIDDelimiter)
		if number, err := strconv.ParseUint(digits, 10, 32); err == nil {
			return name, types.OID(number)
		}
	}
	return value, 0
}
