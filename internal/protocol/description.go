package protocol

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"spate/internal/protocol/pgwire"
	"spate/internal/sql/types"
)

// NewDescription returns the description of a statement. columns is nil if it returns no rows. A parameter has its base type, unless
// the client has named its domain in declaredOIDs.
func NewDescription(parameterTypes []*types.Type, declaredOIDs []types.OID, columns []types.Field) *Description {
	description := &Description{Columns: pgwire.EncodeColumns(columns)}
	for index, parameterType := range parameterTypes {
		oid := parameterType.OID
		if index < len(declaredOIDs) && declaredOIDs[index] == parameterType.GetDeclaredOID() {
			oid = declaredOIDs[index]
		}
		description.ParameterTypes = binary.BigEndian.AppendUint32(description.ParameterTypes, oid)
	}
	withoutOrigins := slices.Clone(columns)
	for index := range withoutOrigins {
		withoutOrigins[index].OriginTable, withoutOrigins[index].OriginColumn = 0, 0
	}
	description.ColumnsHash = hashBytes(pgwire.EncodeColumns(withoutOrigins))<<originHashBits | hashBytes(description.Columns)>>(64-originHashBits) | 1
	return description
}

// Only the low originHashBits of ColumnsHash depend on the tables that the columns come from. A prepared statement
// stays valid when those change, as when its table is dropped and created again.
const originHashBits = 20

func hashBytes(data []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(data)
	return hash.Sum64()
}

// DecodeTypes returns the OIDs in Description.ParameterTypes.
func DecodeTypes(encoded []byte) []types.OID {
	oids := make([]types.OID, len(encoded)/4)
	for index := range oids {
		oids[index] = binary.BigEndian.Uint32(encoded[4*index:])
	}
	return oids
}

// HasSameColumns reports whether columnsHash describes the columns of d, possibly from other tables.
func (d *Description) HasSameColumns(columnsHash uint64) bool {
	return columnsHash>>originHashBits == d.ColumnsHash>>originHashBits
}
