package query

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// parseExplainOptions interprets ANALYZE, TIMING and SUMMARY.
func parseExplainOptions(nodes []*ast.Node) (analysis exec.Analysis, hasSummary bool) {
	isAnalyzed, analysis, hasSummary := false, exec.MeasuresTimes, true
	for _, node := range nodes {
		option := node.GetDefElem()
		value := strings.ToLower(option.Arg.GetString_().GetSval())
		isOff := value == "off" || value == "false" || option.Arg.GetInteger() != nil && option.Arg.GetInteger().Ival == 0
		switch {
		case option.Defname == "analyze":
			isAnalyzed = !isOff
		case option.Defname == "timing" && isOff:
			analysis = exec.CountsRows
		case option.Defname == "summary":
			hasSummary = !isOff
		case option.Defname == "format":
			if value != "text" {
				panic(failure.NewUnsupported("EXPLAIN format %s", value))
			}
		case !slices.Contains(strings.Fields("verbose costs settings generic_plan buffers serialize wal timing memory"), option.Defname):
			panic(failure.New(sqlerr.SyntaxError, `unrecognized EXPLAIN option "%s"`, option.Defname))
		}
	}
	if !isAnalyzed {
		return exec.NoAnalysis, false
	}
	return analysis, hasSummary
}

func (c *compiler) compileExplain(p *Program, statement *ast.ExplainStmt) {
	analysis, hasSummary := parseExplainOptions(statement.Options)
	isAnalyzed := analysis != exec.NoAnalysis
	c.analysis = analysis
	c.compileQuery(p, c.BindRoot(statement.Query), nil)
	if !isAnalyzed {
		c.WriteCommand = ""
	}
	run, planned, linker := p.run, c.planned, c.builder
	p.command, p.Columns = "EXPLAIN", []types.Field{{Name: "QUERY PLAN", Type: types.Text}}
	p.run = func(f *exec.Frame) error {
		sink := f.Sink
		var summary []string
		if isAnalyzed {
			f.Sink = nil
			readsBefore, start := getRuntime(f).Txn.GetStatistics().StorageReads, time.Now()
			if err := run(f); err != nil {
				return err
			}
			statistics := getRuntime(f).Txn.GetStatistics()
			summary = []string{
				fmt.Sprintf("Transaction: nodes=%d partitions=%d", statistics.NodeCount, statistics.PartitionCount),
				fmt.Sprintf("Storage Reads: %d", statistics.StorageReads-readsBefore),
				fmt.Sprintf("Execution Time: %.3f ms", float64(time.Since(start))/float64(time.Millisecond)),
			}
		}
		if f.RowCount = 0; !hasSummary {
			summary = nil
		}
		for _, line := range append(linker.FormatPlan(f, planned), summary...) {
			if f.RowCount++; sink == nil {
				continue
			}
			if hasCapacity, err := sink.AddRow([]types.Value{types.NewText(line)}); err != nil || !hasCapacity {
				return err
			}
		}
		return nil
	}
}
