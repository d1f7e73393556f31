package catalog

import "spate/internal/sql/types"

// typesByStoredOID holds the types whose OIDs in stored definitions are not those that clients see.
var typesByStoredOID = map[types.OID]*types.Type{9000: types.Citext, 9001: types.Citext.GetArrayType()}

func getStoredOID(t *types.Type) types.OID {
	for storedOID, renumbered := range typesByStoredOID {
		if t.GetDeclaredOID() == renumbered.OID {
			return storedOID
		}
	}
	return t.GetDeclaredOID()
}
