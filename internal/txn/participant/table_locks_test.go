package participant

import (
	"testing"

	"spate/internal/kv"
)

// BenchmarkUseTables measures what a transaction pays for ten statements on five tables that nobody locks.
func BenchmarkUseTables(b *testing.B) {
	local := &Local{participant: participant{engine: new(Engine)}}
	b.ReportAllocs()
	for b.Loop() {
		local.tableUses = tableUses{}
		for statement := range kv.ObjectID(10) {
			if !local.TryUseTable(statement%5, kv.WritesRows, 1) {
				b.Fatal("TryUseTable failed without an exclusion")
			}
		}
	}
}
