// Package protocol defines the messages between a proxy and a compute node.
package protocol

import (
	"encoding/binary"
	"time"

	"spate/internal/kv"
	"spate/internal/rpc"
)

// Methods that a compute node serves to proxies.
const (
	// MethodOpen must have returned before any other method is used on the connection.
	MethodOpen     rpc.Method = 96 + iota // LinkID, Status
	MethodPing                            // cluster.Empty, Status
	MethodRun                             // Request, Reply
	MethodContinue                        // Continuation, Reply
	// MethodCancel fails the running request of a transaction with 57014, unless it is already committing. For a
	// suspended query without side effects, it only makes the node respond to the pending Continuation without output.
	MethodCancel // TransactionID, no reply
	// MethodRollback ends a transaction whose last request was not sent.
	MethodRollback // TransactionID, cluster.Empty
	// MethodFence closes a link, and returns when none of its requests is running or can still start.
	MethodFence // LinkID, cluster.Empty
	// MethodWatchLock makes the node keep a granted advisory lock. It succeeds when that is found to have expired.
	MethodWatchLock // AdvisoryLock, cluster.Empty
	// MethodUnlock releases an advisory lock.
	MethodUnlock // AdvisoryLock, cluster.Empty
	// MethodFindLogin describes a role, as of every schema change acknowledged so far.
	MethodFindLogin // LoginRequest, Login
	// MethodDropTemporarySchema drops the temporary objects of a session.
	MethodDropTemporarySchema // TemporarySchema, cluster.Empty
	// MethodReserveMemory must precede a large request. It returns when the node has the memory for that.
	MethodReserveMemory // Reservation, ReservationResult
	// MethodReleaseMemory ends a reservation, or the wait for it. So does the end of the link.
	MethodReleaseMemory // Reservation with only its ID, no reply
	// MethodRetainSnapshot makes the node keep the versions of a snapshot for 3 s.
	MethodRetainSnapshot // SnapshotRetention, cluster.Empty
	// MethodListGlobalSnapshots reports the verifications that have ended after a transaction's last reply.
	MethodListGlobalSnapshots // cluster.Empty, GlobalSnapshots
	// MethodReleaseLostLocks releases the advisory locks that requests without a reply have acquired.
	MethodReleaseLostLocks // LostLockRequests, cluster.Empty
)

// Methods with which a proxy reads notifications.
const (
	// MethodFindNotificationEnd returns the first position without a notification that was acknowledged before the call.
	MethodFindNotificationEnd rpc.Method = 118 + iota // cluster.Empty, NotificationPosition
	// MethodAwaitNotifications returns within about a second, possibly without a batch.
	MethodAwaitNotifications // NotificationPosition, NotificationBatches
)

// MethodUpdateRoutes, which a node calls, tells a proxy the outputs of a released intent.
const MethodUpdateRoutes rpc.Method = 127 // cluster.Intent, no reply

// Sizes of a link's tables, which save resending statements and settings. The proxy chooses the slots.
const (
	StatementSlotCount = 1024
	SettingsSlotCount  = 256
)

const (
	// MaxSavepoints bounds the savepoints that a transaction has at one time.
	MaxSavepoints = 10_000
	// MaxOpenPortalsBytes bounds the encoding of OpenPortals.Portals.
	MaxOpenPortalsBytes = 16 << 10
	// MaxPartitionWait bounds the wait of a request for an unavailable partition (I12).
	MaxPartitionWait = 2 * time.Second
	// MaxPingInterval is the longest time for which a proxy sends nothing on a link.
	MaxPingInterval = 2 * time.Second
)

// ErrOverloaded is the error of a request that admission has refused.
var ErrOverloaded = &kv.RetryError{Cause: kv.Overload, Detail: "too many requests are waiting for the partition"}

// AppendRequestID appends the kv.RequestRecord.RequestID of a transaction's last request.
func AppendRequestID(buffer []byte, link, transaction uint64) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, link), transaction)
}
