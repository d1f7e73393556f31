package stats

import (
	"fmt"
	"strings"
	"text/tabwriter"
)

// FormatTable formats summaries as an aligned table.
func FormatTable(summaries ...Summary) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "class\trequests\tfailed\tp50\tp99\tp99.9\tmax\tworst 5 s p99\tat\t")
	for _, s := range summaries {
		fmt.Fprintf(table, "%s\t%d\t%d\t%v\t%v\t%v\t%v\t%v\t%d s\t\n",
			s.Name, s.RequestCount, s.RequestCount-s.CompletedCount, s.P50, s.P99, s.P999, s.Max, s.WorstWindowP99, s.WorstWindowStart)
	}
	_ = table.Flush() // a strings.Builder does not fail
	return text.String()
}
