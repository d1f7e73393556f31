package catalog

import (
	"fmt"
	"strconv"
	"strings"

	"spate/internal/sql/types"
)

// roleOIDDelimiter surrounds the OID at the start of a result of FormatRoleSetting.
const roleOIDDelimiter = "\x1f"

// beforeRestoreSuffix follows an OID that a later restore can give to another role.
const beforeRestoreSuffix = "\x1e"

// FormatRoleSetting returns the stored value of the parameter "role" after SET ROLE. It has the OID, so that it survives a rename.
func FormatRoleSetting(role *Role) string {
	return fmt.Sprintf("%s%d%[1]s%[3]s", roleOIDDelimiter, role.OID, role.Name)
}

// FormatResolvedRoleSetting is FormatRoleSetting for a role of c. It adds what IsRoleSettingOutdated needs.
func (c *Catalog) FormatResolvedRoleSetting(role *Role) string {
	if c.allocations[AllocationsID].RestoredOIDEnd != 0 || role.OID < FirstUserOID {
		return FormatRoleSetting(role)
	}
	return formatPrefixBeforeRestore(role.OID) + role.Name
}

// IsRoleSettingOutdated reports whether a restore has reassigned the OID in value.
func (c *Catalog) IsRoleSettingOutdated(value string) bool {
	_, oid := ParseRoleSetting(value)
	return oid != 0 && oid < c.allocations[AllocationsID].RestoredOIDEnd && strings.HasPrefix(value, formatPrefixBeforeRestore(oid))
}

func formatPrefixBeforeRestore(oid types.OID) string {
	return fmt.Sprintf("%s%d%s%[1]s", roleOIDDelimiter, oid, beforeRestoreSuffix)
}

// ParseRoleSetting returns the name that SHOW prints for value. oid is 0 for "none" and for a start-up parameter that names no role.
func ParseRoleSetting(value string) (name string, oid types.OID) {
	if rest, hasOID := strings.CutPrefix(value, roleOIDDelimiter); hasOID {
		digits, name, _ := strings.Cut(rest, roleOIDDelimiter)
		if number, err := strconv.ParseUint(strings.TrimSuffix(digits, beforeRestoreSuffix), 10, 32); err == nil {
			return name, types.OID(number)
		}
	}
	return value, 0
}
