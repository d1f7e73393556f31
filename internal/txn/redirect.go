package txn

// DisableRedirect implements kv.Txn.
func (t *Txn) DisableRedirect() { t.options.Redirect = false }
