package socket

import "net"

// IsLoopback reports whether only this machine can reach address. That holds for every address other than a TCP one,
// such as that of a Unix socket.
func IsLoopback(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return !isTCP || tcpAddress.IP.IsLoopback()
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address. It resolves no name.
func IsLoopbackHost(host string) bool {
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
