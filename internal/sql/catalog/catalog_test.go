package catalog

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func addObjects(t *testing.T, previous *kv.Catalog, objects ...Object) *kv.Catalog {
	next := &kv.Catalog{Objects: map[kv.ObjectID][]byte{}}
	maps.Copy(next.Objects, previous.Objects)
	for _, object := range objects {
		data, err := Encode(object)
		require.NoError(t, err)
		next.Objects[object.GetHeader().GetObjectID()] = data
	}
	return next
}

func newTable(oid types.OID, name string, keyType *types.Type) *Table {
	table := &Table{
		Header:  Header{OID: oid, Schema: PublicSchemaOID, Name: name},
		Columns: []*Column{{ID: 1, Name: "id", Typed: Typed{Type: keyType}}},
		Primary: &Index{Header: Header{OID: oid + 3, Name: name + "_pkey"}, Keys: []*IndexKey{{Column: 1}}},
	}
	table.Link()
	return table
}

func TestCacheSharesUnchangedObjects(t *testing.T) {
	enum := &Enum{Header: Header{OID: 20000, Schema: PublicSchemaOID, Name: "mood"}}
	first := addObjects(t, &kv.Catalog{}, enum, newTable(20010, "plain", types.Int4), newTable(20020, "moods", types.NewEnumType(20000, 20001, "mood", nil)))
	enum.Members = []types.EnumMember{{Label: "calm"}}
	second := addObjects(t, first, enum)

	var cache Cache
	before, err := cache.Load(first)
	require.NoError(t, err)
	after, err := cache.Load(second)
	require.NoError(t, err)
	assert.Same(t, before.GetTable(20010), after.GetTable(20010))
	assert.Empty(t, before.GetTable(20020).Columns[0].Type.Members)
	assert.Equal(t, enum.Members, after.GetTable(20020).Columns[0].Type.Members)
	assert.Zero(t, testing.AllocsPerRun(10, func() { _, _ = cache.Load(first) }))
}

func TestDecodeRefusesUnknownFormat(t *testing.T) {
	for _, data := range []string{`{"Version":6,"Schema":{}}`, `{"Version":1}`, `{`} {
		_, err := Decode(&kv.Catalog{Objects: map[kv.ObjectID][]byte{20000: []byte(data)}}, nil)
		assert.Equal(t, sqlerr.DataCorrupted, sqlerr.GetCode(err), data)
	}
}

func TestParseSearchPath(t *testing.T) {
	assert.Equal(t, SearchPath{"ada", "public", "A,b"}, ParseSearchPath(`"$user", PUBLIC,"A,b"`, "ada"))
	assert.Empty(t, ParseSearchPath("", "ada"))
}

func TestSequenceOfYoungerDomainDecodes(t *testing.T) {
	domain := &Domain{Header: Header{OID: 20010, Schema: PublicSchemaOID, Name: "order_id"}, Base: Typed{Type: types.Int8}}
	sequence := &Sequence{Header: Header{OID: 20000, Schema: PublicSchemaOID, Name: "numbers"}, Typed: Typed{Type: types.NewDomainType(domain.OID, types.Int8)}}
	decoded, err := Decode(addObjects(t, &kv.Catalog{}, domain, sequence), nil)
	require.NoError(t, err)
	assert.Equal(t, types.Int8.OID, decoded.GetObject(sequence.OID).(*Sequence).Type.GetDeclaredOID())
}

func TestDecodeFailsAlikeWithPreviousVersion(t *testing.T) {
	base := &Domain{Header: Header{OID: 20010, Schema: PublicSchemaOID, Name: "younger"}, Base: Typed{Type: types.Int8}}
	first := addObjects(t, &kv.Catalog{}, base)
	previous, err := Decode(first, nil)
	require.NoError(t, err)
	second := addObjects(t, first, &Domain{Header: Header{OID: 20000, Name: "older"}, Base: Typed{Type: types.NewDomainType(base.OID, types.Int8)}})
	for _, version := range []*Catalog{nil, previous} {
		_, err = Decode(second, version)
		assert.Equal(t, sqlerr.DataCorrupted, sqlerr.GetCode(err))
	}
}
