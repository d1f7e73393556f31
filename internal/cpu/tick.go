package cpu

import (
	"context"
	"os"
	"runtime"
	"time"
)

func RunTick(ctx context.Context) {
	d, _ := time.ParseDuration(os.Getenv("TICK"))
	wait, _ := NewIdleWaiter(ctx)
	for d > 0 && ctx.Err() == nil {
		if runtime.GOMAXPROCS(0) > 1 {
			time.Sleep(20 * time.Millisecond)
			continue
		}
		start := time.Now()
		wait()
		runtime.Gosched()
		if time.Since(start) < 15*time.Microsecond {
			sleepWithProcessor(d)
		}
	}
}
