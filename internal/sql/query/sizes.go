package query

import (
	"spate/internal/sql/catalog"
	"spate/internal/sql/statistics"
	"spate/internal/sql/types"
)

// EstimateSize implements pgcatalog.Host.
func (r *Runtime) EstimateSize(owner *catalog.Table, indexes []*catalog.Index) (size types.Value, err error) {
	source := r.engine.getStatistics(owner)
	if source == nil {
		return types.Null, nil
	}
	if source.WaitForHistograms(r.Context) == nil {
		if err := r.engine.Statistics.Analyze(r.Context, r.Txn, []*statistics.Table{source}); err != nil {
			return types.Null, err
		}
	}
	var total int64
	for _, index := range indexes {
		if histogram := source.GetHistograms()[index.ID]; histogram != nil {
			total += histogram.Total[0] * histogram.MeanEntryBytes
		}
	}
	return types.NewInt(total), nil
}
