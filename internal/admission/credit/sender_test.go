package credit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/admission"
	"spate/internal/rpc"
	"spate/internal/rpc/memnet"
)

// startSender returns a sender whose node replies to no probe.
func startSender(t *testing.T) *Sender {
	network, handlers := &memnet.Network{}, &rpc.Handlers{}
	rpc.HandleInline(handlers, methodProbe, func(rpc.Request, *Probe) {})
	listener, err := network.Listen("node:0")
	require.NoError(t, err)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // lets the goroutines of the connection end
	go rpc.Serve(t.Context(), listener, 1, handlers)
	conn, err := rpc.NewPool(t.Context(), network, nil).Connect(t.Context(), rpc.Peer{Address: listener.Addr().String(), Node: 1})
	require.NoError(t, err)
	return (&Senders{}).GetSender(conn)
}

func TestLastingOverloadIsMeasuredAcrossReplacedGates(t *testing.T) {
	const key = 1
	for _, test := range []struct {
		overloadDuration, idleDuration time.Duration
		expectedAdmission              string
	}{
		{6 * time.Second, 0, "retry"},
		{12 * time.Second, 0, "first attempt"},
		{12 * time.Second, 2 * time.Second, "retry"},
	} {
		synctest.Test(t, func(t *testing.T) {
			sender := startSender(t)
			throttle := func() {
				sender.mu.Lock()
				defer sender.mu.Unlock()
				sender.addGate(key)
			}
			admissions := make(chan string, 2)
			admit := func(name string, firstArrival time.Time) {
				sender.Admit(&admission.Waiter{Key: key, FirstArrival: firstArrival, KeepsConnection: name == "retry", Done: func(err error) {
					if err == nil {
						admissions <- name
					}
				}})
			}
			for end := time.Now().Add(test.overloadDuration); time.Now().Before(end); {
				throttle()
				admit("retry", time.Now())
				time.Sleep(admission.MaxDelay + 2*expiryInterval)
				sender.applyGrant(key, admission.Grant{CreditCount: 1})
				require.False(t, sender.NeedsCredit(0), "the empty gate is removed")
			}
			time.Sleep(test.idleDuration)
			throttle()
			admit("first attempt", time.Time{})
			admit("retry", time.Now())
			sender.applyGrant(key, admission.Grant{CreditCount: 1})
			assert.Equal(t, test.expectedAdmission, <-admissions, "%+v", test)
		})
	}
}
