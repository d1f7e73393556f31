package wire

import (
	"spate/internal/engine/vote"
	"spate/internal/rpc"
)

// Methods, with their requests and replies.
const (
	MethodOperate        rpc.Method = vote.MethodQuery + 1 + iota // Operation, Result
	MethodOutcome                                                 // Outcome
	MethodProbe                                                   // Probe
	MethodDeclareWaiters                                          // WaitDeclaration
	MethodReadLease                                               // ReadLeaseRequest, Grant
	MethodReportIdle                                              // IdleReport
	MethodPrefetch                                                // Prefetch
	MethodReadClock                                               // ClockReading, ClockReading
	MethodRetainVersions                                          // Retention
	MethodCallProcedure                                           // ProcedureCall, ProcedureCall
	MethodCancel                                                  // Cancellation
	MethodCallInTenure                                            // TenureCall, TenureReply
	MethodAnnounceTenure                                          // TenureAnnouncement
	MethodUpdateVerifier                                          // VerifierUpdate, VerifierUpdate
	MethodNotifyPrepare                                           // PrepareNotice
	MethodListExclusions                                          // TableExclusions, TableExclusions
)
