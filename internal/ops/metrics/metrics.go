package metrics

import (
	"bytes"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"spate/internal/base/delay"
	"spate/internal/base/latency"
)

const namePrefix = "spate_"

// Source adds the current values of some metrics to a sink. It implements prometheus.Collector.
type Source func(Sink)

// Describe implements prometheus.Collector. It describes nothing, so the metrics may vary between scrapes.
func (Source) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s Source) Collect(metrics chan<- prometheus.Metric) { s(Sink{metrics: metrics}) }

// Sink receives the metrics of one scrape. It prefixes their names with "spate_".
type Sink struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

// WithLabel returns a sink that gives its metrics a further label.
func (s Sink) WithLabel(name, value string) Sink {
	labels := prometheus.Labels{name: value}
	for name, value := range s.labels {
		labels[name] = value
	}
	return Sink{s.metrics, labels}
}

func (s Sink) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(namePrefix+name, help, nil, s.labels)
}

// AddCounter adds a value that only rises. It appends "_total" to name.
func (s Sink) AddCounter(name, help string, value int64) {
	s.metrics <- prometheus.MustNewConstMetric(s.describe(name+"_total", help), prometheus.CounterValue, float64(value))
}

// addCauseSeconds adds a counter with the label "cause" for each cause that has time in sum. It appends "_seconds_total" to name.
func (s Sink) addCauseSeconds(name, help string, sum delay.Sum) {
	description := prometheus.NewDesc(namePrefix+name+"_seconds_total", help, []string{"cause"}, s.labels)
	for cause, microseconds := range sum.Microseconds {
		if microseconds > 0 {
			s.metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(microseconds)/1e6, delay.Cause(cause).String())
		}
	}
}

// AddGauge adds a value that can fall.
func (s Sink) AddGauge(name, help string, value float64) {
	s.metrics <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value)
}

// AddFlag adds a gauge that is 1 or 0.
func (s Sink) AddFlag(name, help string, isSet bool) {
	var value float64
	if isSet {
		value = 1
	}
	s.AddGauge(name, help, value)
}

// AddHistogram adds a histogram in seconds, with two buckets per octave.
func (s Sink) AddHistogram(name, help string, histogram *latency.Histogram) {
	var total uint64
	buckets := map[float64]uint64{}
	for bucket, count := range histogram.GetCounts() {
		if total += count; bucket%2 == 0 {
			buckets[latency.GetUpperBound(bucket).Seconds()] = total
		}
	}
	s.metrics <- prometheus.MustNewConstHistogram(s.describe(name, help), total, histogram.GetSum().Seconds(), buckets)
}

// Render returns the metrics of collectors in the text format of Prometheus.
func Render(collectors ...prometheus.Collector) ([]byte, error) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors...)
	families, err := registry.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}
