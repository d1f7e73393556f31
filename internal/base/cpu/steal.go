package cpu

import (
	"time"

	"github.com/prometheus/procfs"
)

// minRunnableCores keeps the few ticks of an idle machine from giving a high stolen share.
const minRunnableCores = 1

// StealMeter measures how much CPU time the hypervisor withholds from this machine. The zero value is ready for use.
type StealMeter struct {
	previous procfs.CPUStat
	readAt   time.Time
}

// TakeShare returns the stolen part of the time for which the machine's cores were runnable since the previous call. It is 0
// on the first call, and without /proc/stat.
func (m *StealMeter) TakeShare() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0
	}
	return m.addReading(time.Now(), stat.CPUTotal)
}

func (m *StealMeter) addReading(now time.Time, current procfs.CPUStat) float64 {
	previous, previousAt := m.previous, m.readAt
	m.previous, m.readAt = current, now
	stolen := current.Steal - previous.Steal
	if previousAt.IsZero() || stolen <= 0 {
		return 0
	}
	getBusy := func(stat procfs.CPUStat) float64 {
		return stat.User + stat.Nice + stat.System + stat.IRQ + stat.SoftIRQ
	}
	return stolen / max(stolen+getBusy(current)-getBusy(previous), minRunnableCores*now.Sub(previousAt).Seconds())
}
