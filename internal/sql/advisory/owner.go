package advisory

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/fnv"
	"math"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

// Owner identifies a session and a stage of its locks. A session recognizes its grants of earlier generations by their
// tokens. If it does not have such a lock, the grant's reply was lost or its release is late, so it may delete the grant.
type Owner struct {
	// ID is random.
	ID uint64
	// Generation advances whenever the session's locks change, or a reply that could change them is lost. It wraps.
	Generation uint16
}

func (o Owner) getFirstToken(tuple string) uint64 {
	hash := fnv.New64a()
	hash.Write(binary.BigEndian.AppendUint64([]byte(tuple), o.ID))
	return hash.Sum64()
}

// getToken returns the token for a new grant of the lock on tuple.
func (o Owner) getToken(tuple string) uint64 { return o.getFirstToken(tuple) + uint64(o.Generation) }

// LostRequest is a request whose reply its session has not received. HeldTokens identifies the session's other locks.
type LostRequest struct {
	Owner      Owner
	HeldTokens []uint64
}

// ReleaseLostGrants deletes the grants that requests have made.
func ReleaseLostGrants(ctx context.Context, db kv.DB, requests []LostRequest) error {
	var entries []kv.Entry
	err := runTransaction(ctx, db, nil, func(txn kv.Txn) (err error) {
		scan := &kv.ScanRequest{Span: keys.GetIndexSpan(GrantIndex, keys.SystemGroup)}
		for entries = nil; err == nil && !scan.Span.IsEmpty(); {
			entries, err = txn.Scan(ctx, scan, entries)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, entry := range entries {
		grants, err := decodeGrants(entry.Value)
		target := Target{Tuple: string(entry.Key[keys.PrefixLength:])}
		for _, request := range requests {
			if token := request.Owner.getToken(target.Tuple); err == nil && findGrant(grants, token) >= 0 && !slices.Contains(request.HeldTokens, token) {
				err = Lock{Target: target, Token: token}.Release(ctx, db)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// isOwnToken reports whether getToken has returned token, in this generation or an earlier one. A request that the
// proxy has given up therefore cannot delete the grant of its rerun.
func (o Owner) isOwnToken(tuple string, token uint64) bool {
	generation := token - o.getFirstToken(tuple)
	return generation <= math.MaxUint16 && int16(o.Generation-uint16(generation)) >= 0
}
