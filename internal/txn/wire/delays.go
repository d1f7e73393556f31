package wire

import (
	"time"

	"spate/internal/base/delay"
)

// HasWaited reports whether the operation was blocked while it ran.
func (r *Result) HasWaited() bool {
	return r.LockNanos|r.WriterNanos|r.MissNanos|r.MoveNanos|r.AdmissionNanos != 0
}

// GetDelays returns the time that the operation took at its participant.
func (r *Result) GetDelays() delay.Breakdown {
	return delay.Breakdown{RemoteNode: r.Node, Durations: delay.Durations{
		delay.Admission: time.Duration(r.AdmissionNanos), delay.Lock: time.Duration(r.LockNanos), delay.Writer: time.Duration(r.WriterNanos),
		delay.Miss: time.Duration(r.MissNanos), delay.Move: time.Duration(r.MoveNanos), delay.Log: time.Duration(r.LogNanos),
		delay.CPU: time.Duration(r.CpuNanos),
	}}
}

// GetUnassignedNanos returns the part of the time since the operation's arrival that no field of r covers yet.
func (r *Result) GetUnassignedNanos(arrival time.Time) int64 {
	return max(0, int64(time.Since(arrival))-r.AdmissionNanos-r.LockNanos-r.WriterNanos-r.MissNanos-r.MoveNanos-r.LogNanos-r.CpuNanos)
}
