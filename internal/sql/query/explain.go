package query

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

type planCounters struct{ rowCount, loopCount int64 }

func (c *planCounters) reset(*frame) { *c = planCounters{} }

// buildCounted is build for EXPLAIN ANALYZE.
func (c *compiler) buildCounted(p *plan, next step) step {
	key := newState[planCounters](c)
	p.counters = key
	run := p.link(func(f *frame) error {
		key.get(f).rowCount++
		return next(f)
	})
	return func(f *frame) error {
		key.get(f).loopCount++
		return run(f)
	}
}

// parseExplainOptions reports whether the options include ANALYZE.
func parseExplainOptions(nodes []*ast.Node) (isAnalyzed bool) {
	for _, node := range nodes {
		option := node.GetDefElem()
		value := strings.ToLower(option.Arg.GetString_().GetSval())
		isOff := value == "off" || value == "false" || option.Arg.GetInteger() != nil && option.Arg.GetInteger().Ival == 0
		switch {
		case option.Defname == "analyze":
			isAnalyzed = !isOff
		case option.Defname == "format":
			if value != "text" {
				panic(failure.NewUnsupported("EXPLAIN format %s", value))
			}
		case !slices.Contains(strings.Fields("verbose costs settings generic_plan buffers serialize wal timing summary memory"), option.Defname):
			panic(failure.New(sqlerr.SyntaxError, `unrecognized EXPLAIN option "%s"`, option.Defname))
		}
	}
	return isAnalyzed
}

func (c *compiler) compileExplain(p *Program, statement *ast.ExplainStmt) {
	isAnalyzed := parseExplainOptions(statement.Options)
	c.countsRows = isAnalyzed
	root := c.compileQuery(p, c.BindRoot(statement.Query), nil)
	c.runDeferred()
	if !isAnalyzed {
		c.WriteCommand = ""
	}
	run, subplans := p.run, c.subplans
	p.command, p.Columns = "EXPLAIN", []types.Field{{Name: "QUERY PLAN", Type: types.Text}}
	p.run = func(f *frame) error {
		sink, printer := f.sink, planPrinter{}
		var summary []string
		if isAnalyzed {
			f.sink, printer.frame = nil, f
			readsBefore, start := f.runtime.txn.GetStatistics().StorageReads, time.Now()
			if err := run(f); err != nil {
				return err
			}
			statistics := f.runtime.txn.GetStatistics()
			summary = []string{
				fmt.Sprintf("Transaction: nodes=%d partitions=%d", statistics.NodeCount, statistics.PartitionCount),
				fmt.Sprintf("Storage Reads: %d", statistics.StorageReads-readsBefore),
				fmt.Sprintf("Execution Time: %.3f ms", float64(time.Since(start))/float64(time.Millisecond)),
			}
		}
		printer.print(root, 0)
		for index, subplan := range subplans {
			printer.lines = append(printer.lines, fmt.Sprintf("  SubPlan %d", index+1))
			printer.print(subplan, 4)
		}
		f.rowCount = 0
		for _, line := range append(printer.lines, summary...) {
			if f.rowCount++; sink == nil {
				continue
			}
			if hasCapacity, err := sink.AddRow([]types.Value{types.NewText(line)}); err != nil || !hasCapacity {
				return err
			}
		}
		return nil
	}
}

type planPrinter struct {
	// frame holds the counters of EXPLAIN ANALYZE. It is nil without them.
	frame *frame
	lines []string
}

func (w *planPrinter) print(p *plan, indentation int) {
	if p.label != "" {
		line := p.label
		if indentation > 0 {
			line, indentation = strings.Repeat(" ", indentation)+"->  "+line, indentation+4
		}
		if w.frame != nil {
			if counters := p.counters.get(w.frame); counters.loopCount == 0 {
				line += " (never executed)"
			} else {
				line += fmt.Sprintf(" (actual rows=%d loops=%d)", counters.rowCount, counters.loopCount)
			}
		}
		w.lines, indentation = append(w.lines, line), indentation+2
		if p.describe != nil {
			for _, detail := range p.describe() {
				w.lines = append(w.lines, strings.Repeat(" ", indentation)+detail)
			}
		}
	}
	for _, child := range p.children {
		w.print(child, indentation)
	}
}
