// Package wakeup wakes a goroutine without waiting for it.
package wakeup

// Send wakes the receiver of channel, which is nil or has a buffer of one. Wake-ups that are not yet received count as one.
func Send(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
