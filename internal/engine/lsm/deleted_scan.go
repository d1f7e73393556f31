package lsm

import "spate/internal/kv/keys"

// ScanWithDeleted is a forward Scan that also visits the keys whose visible version is a delete, with a nil value.
func (p *Partition) ScanWithDeleted(read *Read, span keys.Span, visit func(key, value []byte) bool) (unread keys.Span, ok bool) {
	return p.scan(read, span, false, true, visit)
}
