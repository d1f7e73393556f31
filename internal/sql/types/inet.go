package types

import (
	"net/netip"
	"strconv"
	"strings"
)

// NewInet returns an inet. Its bytes are the address length, the network, the mask length and the
// address, which makes their order that of PostgreSQL.
func NewInet(prefix netip.Prefix) Value {
	data := append([]byte{byte(prefix.Addr().BitLen() / 8)}, prefix.Masked().Addr().AsSlice()...)
	return NewBytes(append(append(data, byte(prefix.Bits())), prefix.Addr().AsSlice()...))
}

// Inet returns an inet.
func (v Value) Inet() netip.Prefix {
	data := v.Bytes()
	middle := len(data) / 2
	address, _ := netip.AddrFromSlice(data[middle+1:]) // NewInet wrote a valid length.
	return netip.PrefixFrom(address, int(data[middle]))
}

type inetCodec struct{}

func (inetCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	addressText, maskText, hasMask := strings.Cut(text, "/")
	maskLength, err := strconv.ParseUint(maskText, 10, 8)
	if !strings.Contains(addressText, ":") {
		// IPv4 allows leading zeros, and the omission of octets that lie outside the mask.
		octets := strings.Split(addressText, ".")
		for index, octet := range octets {
			if isDigits(octet) {
				octets[index] = strings.TrimLeft(octet[:len(octet)-1], "0") + octet[len(octet)-1:]
			}
		}
		for hasMask && len(octets) < 4 && int(maskLength)/8 <= len(strings.Split(addressText, ".")) {
			octets = append(octets, "0")
		}
		addressText = strings.Join(octets, ".")
	}
	address, addressErr := netip.ParseAddr(addressText)
	if !hasMask {
		maskLength, err = uint64(address.BitLen()), nil
	}
	if err != nil || addressErr != nil || address.Zone() != "" || int(maskLength) > address.BitLen() {
		return Null, newSyntaxError(t, text)
	}
	return NewInet(netip.PrefixFrom(address, int(maskLength))), nil
}

// FormatAddress returns address as PostgreSQL writes it.
func FormatAddress(address netip.Addr) string {
	// An address whose first 96 bits are zero, and whose next 16 are not, ends in IPv4 notation.
	if data := address.As16(); address.Is6() && [12]byte(data[:12]) == [12]byte{} && data[12]|data[13] != 0 {
		return "::" + netip.AddrFrom4([4]byte(data[12:])).String()
	}
	return address.String()
}

func (inetCodec) appendText(_ *Type, buffer []byte, value Value, _ Environment) []byte {
	prefix := value.Inet()
	if buffer = append(buffer, FormatAddress(prefix.Addr())...); !prefix.IsSingleIP() {
		buffer = strconv.AppendInt(append(buffer, '/'), int64(prefix.Bits()), 10)
	}
	return buffer
}

// The binary format is the family (2 for IPv4, 3 for IPv6), the mask length, a flag for cidr, the address
// length and the address.
func getInetFamily(address netip.Addr) byte { return byte(2 + address.BitLen()/128) }

func (inetCodec) parseBinary(t *Type, data []byte) (Value, error) {
	address, ok := netip.AddrFromSlice(data[min(4, len(data)):])
	if !ok || data[0] != getInetFamily(address) || int(data[1]) > address.BitLen() || int(data[3]) != len(data)-4 {
		return Null, newBinaryError(t)
	}
	return NewInet(netip.PrefixFrom(address, int(data[1]))), nil
}

func (inetCodec) appendBinary(_ *Type, buffer []byte, value Value) []byte {
	prefix := value.Inet()
	address := prefix.Addr().AsSlice()
	return append(append(buffer, getInetFamily(prefix.Addr()), byte(prefix.Bits()), 0, byte(len(address))), address...)
}
