package dev

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
)

// ReserveAddresses returns free loopback addresses, with ports below the default ephemeral range. On Linux, no outgoing
// connection and no other call, in any process, gets one of them before release, even while nothing listens on it.
// No address has one of excludedPorts.
func ReserveAddresses(count int, excludedPorts ...int) (addresses []string, release func(), err error) {
	const lowestPort, portCount, maxFailureCount = 20000, 12000, 1000
	var descriptors []int
	release = sync.OnceFunc(func() {
		for _, descriptor := range descriptors {
			_ = syscall.Close(descriptor)
		}
	})
	for failureCount := 0; len(addresses) < count; {
		port := lowestPort + rand.IntN(portCount)
		if slices.Contains(excludedPorts, port) {
			continue
		}
		descriptor, err := reservePort(port)
		if err == nil {
			descriptors = append(descriptors, descriptor)
			addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", port))
			continue
		}
		failureCount++
		if failureCount >= maxFailureCount {
			release()
			return nil, nil, fmt.Errorf("find a free port: %w", err)
		}
	}
	if runtime.GOOS != "linux" {
		release() // elsewhere a listener cannot share its address with a reservation
	}
	return addresses, release, nil
}

// reservePort returns a socket that is bound to port and does not listen. It sets SO_REUSEADDR only after the bind, so that
// the bind fails if the port is reserved already, while that of a listener, which sets the option first, succeeds.
func reservePort(port int) (descriptor int, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return 0, err
	}
	syscall.CloseOnExec(descriptor)
	err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	if err == nil {
		err = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err != nil {
		return 0, errors.Join(err, syscall.Close(descriptor))
	}
	return descriptor, nil
}
