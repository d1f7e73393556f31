package exec

import (
	"fmt"
	"strings"
	"time"

	"spate/internal/sql/plan"
)

// Analysis says what the operators record for EXPLAIN ANALYZE.
type Analysis uint8

// Kinds of analysis. MeasuresTimes also counts rows.
const (
	NoAnalysis Analysis = iota
	CountsRows
	MeasuresTimes
)

// planCounters holds the totals of one operator. Its times include its inputs, but not its consumer.
type planCounters struct {
	rowCount, loopCount int64
	// startupTime is the part of totalTime before the first row of each loop.
	startupTime, totalTime time.Duration
	// resumedAt is zero unless the operator is running.
	resumedAt time.Time
	hasRow    bool
}

func (c *planCounters) pauseTimer() {
	if c.resumedAt.IsZero() {
		return
	}
	elapsed := time.Since(c.resumedAt)
	if c.totalTime, c.resumedAt = c.totalTime+elapsed, (time.Time{}); !c.hasRow {
		c.startupTime += elapsed
	}
}

// linkCounted is linkOperator for EXPLAIN ANALYZE.
func (b *Builder) linkCounted(node *plan.Node, next Step) Step {
	key, isTimed := newState[planCounters](b), b.analysis == MeasuresTimes
	b.counters[node] = key
	resumeTimer := func(f *Frame) {
		if isTimed {
			key.get(f).resumedAt = time.Now()
		}
	}
	run := b.linkOperator(node, func(f *Frame) error {
		counters := key.get(f)
		if !counters.resumedAt.IsZero() {
			defer resumeTimer(f)
		}
		counters.pauseTimer()
		counters.rowCount, counters.hasRow = counters.rowCount+1, true
		return next(f)
	})
	return func(f *Frame) error {
		counters := key.get(f)
		counters.loopCount, counters.hasRow = counters.loopCount+1, false
		resumeTimer(f)
		defer counters.pauseTimer()
		return run(f)
	}
}

func (c *planCounters) reset(*Frame) { *c = planCounters{} }

type planPrinter struct {
	frame    *Frame
	analysis Analysis
	counters map[*plan.Node]stateKey[planCounters]
	lines    []string
}

func (w *planPrinter) print(p *plan.Node, indentation int) {
	if p.Label != "" {
		line := p.Label
		if indentation > 0 {
			line, indentation = strings.Repeat(" ", indentation)+"->  "+line, indentation+4
		}
		if w.counters != nil {
			if counters := w.counters[p].get(w.frame); counters.loopCount == 0 {
				line += " (never executed)"
			} else if w.analysis == MeasuresTimes {
				line += fmt.Sprintf(" (actual time=%.3f..%.3f rows=%d loops=%d)",
					1000*counters.startupTime.Seconds(), 1000*counters.totalTime.Seconds(), counters.rowCount, counters.loopCount)
			} else {
				line += fmt.Sprintf(" (actual rows=%d loops=%d)", counters.rowCount, counters.loopCount)
			}
		}
		w.lines, indentation = append(w.lines, line), indentation+2

		for _, detail := range p.ListDetails() {
			w.lines = append(w.lines, strings.Repeat(" ", indentation)+detail)
		}
	}
	for _, child := range p.Children {
		w.print(child, indentation)
	}
}

// FormatPlan returns the lines of EXPLAIN for planned, which b has built. f holds the counts of EXPLAIN ANALYZE.
func (b *Builder) FormatPlan(f *Frame, planned *plan.Statement) []string {
	printer := planPrinter{frame: f, analysis: b.analysis, counters: b.counters}
	printer.print(planned.Root, 0)
	for index, subplan := range planned.Subplans {
		printer.lines = append(printer.lines, fmt.Sprintf("  SubPlan %d", index+1))
		printer.print(subplan, 4)
	}
	return printer.lines
}
