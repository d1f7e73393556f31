package coordinator

import "time"

// isRedirectedTo reports whether an operation at owner fails with *kv.RedirectError.
func (t *Txn) isRedirectedTo(owner uint64) bool {
	deadline := t.options.RedirectDeadline
	return t.options.Redirect && !t.hasOperated && owner != t.db.Node && (deadline.IsZero() || time.Now().Before(deadline))
}

// DisableRedirect implements kv.Txn.
func (t *Txn) DisableRedirect() { t.options.Redirect = false }
