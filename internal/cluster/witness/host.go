package witness

import (
	"context"
	"fmt"
	"net"
	"sync"

	"spate/internal/base/socket"
	"spate/internal/cluster"
	"spate/internal/rpc"
)

// MaxPortHoldTime bounds the time for which a Host listens on the port of an exited process.
const MaxPortHoldTime = revokeTimeout

// Host confirms that an earlier process on this machine has exited, by taking over its address.
type Host struct {
	Network rpc.Network
	// Name is the machine's host name. It distinguishes two machines that have had the same address.
	Name string
	// ListenAddress is the address of any listener of this process.
	ListenAddress string
}

// Register lets a controller on another machine use h.
func (h Host) Register(handlers *rpc.Handlers) {
	rpc.Handle(handlers, methodConfirmExit, func(ctx context.Context, process *Process) (*cluster.Empty, error) {
		return &cluster.Empty{}, h.confirmExit(ctx, process)
	})
}

// confirmExit returns nil if process ran on this machine and another process now responds at its address. If the
// kernel has freed the port, this process listens there for the duration of the call.
func (h Host) confirmExit(ctx context.Context, process *Process) error {
	addressHost, port, err := net.SplitHostPort(process.Address)
	if err != nil {
		return err
	}
	// A cluster on loopback addresses has one machine, whose name may change, as that of a container does.
	if process.HostName != "" && process.HostName != h.Name && !socket.IsLoopbackHost(addressHost) {
		return fmt.Errorf("process %d ran on host %q, but this is host %q", process.Id, process.HostName, h.Name)
	}
	var server sync.WaitGroup
	defer server.Wait()
	ctx, cancel := context.WithTimeout(ctx, MaxPortHoldTime)
	defer cancel()
	listener, err := h.Network.Listen(net.JoinHostPort(getAddressHost(h.ListenAddress), port))
	if err == nil {
		server.Go(func() { rpc.Serve(ctx, listener, aboveNodeIDs, nil) })
	}
	if !rpc.IsReplaced(ctx, h.Network, process.getPeer()) {
		return fmt.Errorf("no process other than %d responds at %s", process.Id, process.Address)
	}
	return nil
}

// getAddressHost returns "" if address is not host:port.
func getAddressHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func (p *Process) getPeer() rpc.Peer { return rpc.Peer{Address: p.Address, Node: p.Id} }
