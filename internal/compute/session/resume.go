package session

import (
	"spate/internal/kv"
	"spate/internal/protocol"
)

// commitProgress implements sql.Request.CommitProgress. The request record makes a proxy that loses this node run the request
// again with resumeToken (I11).
func (w *worker) commitProgress(txn kv.Txn, resumeToken []byte) error {
	if resumeToken == nil {
		resumeToken = []byte{} // an absent token would keep the previous one
	}
	if err := w.session.Locks.Fence(w.ctx, txn); err != nil {
		return err
	}
	err := txn.Commit(w.ctx, kv.RequestRecord{
		RequestID: protocol.AppendRequestID(nil, w.link.id, w.id),
		Result:    appendReply(nil, &protocol.Reply{State: protocol.Reply_REDIRECTED, ResumeToken: resumeToken}),
	})
	if err == nil {
		w.request.ResumeToken = resumeToken
	}
	return err
}
