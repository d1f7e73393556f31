package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql/types"
)

func TestChainOfDomainsIsListedWithoutCopies(t *testing.T) {
	const domainCount = 3000
	schema, last := &Catalog{objects: map[types.OID]Object{}}, types.Int4
	for oid := types.OID(1); oid <= domainCount; oid++ {
		schema.objects[oid], last = &Domain{Header: Header{OID: oid}, Base: Typed{Type: last}}, &types.Type{Domain: oid}
	}
	domains := schema.ListDomains(last)
	require.Len(t, domains, domainCount)
	require.EqualValues(t, domainCount, domains[0].OID)
	require.Less(t, testing.AllocsPerRun(10, func() { schema.ListDomains(last) }), 100.0)
}
