package exec

import (
	"fmt"
	"strings"

	"spate/internal/sql/plan"
)

type planCounters struct{ rowCount, loopCount int64 }

func (c *planCounters) reset(*Frame) { *c = planCounters{} }

type planPrinter struct {
	frame    *Frame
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
	printer := planPrinter{frame: f, counters: b.counters}
	printer.print(planned.Root, 0)
	for index, subplan := range planned.Subplans {
		printer.lines = append(printer.lines, fmt.Sprintf("  SubPlan %d", index+1))
		printer.print(subplan, 4)
	}
	return printer.lines
}
