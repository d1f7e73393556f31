package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

// sample describes one source in the second that starts at UnixSecond. A file of samples is gzipped JSON lines.
type sample struct {
	UnixSecond int64 `json:"time"`
	// SecondCount, if above 1, makes Values the means of that many seconds.
	SecondCount int64 `json:"seconds,omitempty"`
	// Kind is "node" for a compute node, "cluster", a machine's role for its server, or that role plus "-machine".
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Values has gauges, and the rates per second of counters. It omits zeros.
	Values map[string]float64 `json:"values"`
}

func (s *sample) countSeconds() int64 { return max(s.SecondCount, 1) }

func roundValue(value float64) float64 {
	const significantDigits = 4
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', significantDigits, 64), 64)
	return rounded
}

var (
	counterName = regexp.MustCompile(`^\w+_(total|sum|count|bucket)(\{|$)`)
	ignoredName = regexp.MustCompile(`^(go_memstats_\w+_bytes$|go_info|process_(virtual|start|max|network)|spate_storage_applied_index)`)
)

// parseMetrics returns the series of a text in the format of Prometheus, without the prefix "spate_" and quotes.
func parseMetrics(text string) map[string]float64 {
	values := map[string]float64{}
	for line := range strings.Lines(text) {
		separator := strings.LastIndexByte(line, ' ')
		if separator < 0 || line[0] == '#' || ignoredName.MatchString(line[:separator]) {
			continue
		}
		if value, err := strconv.ParseFloat(strings.TrimSpace(line[separator:]), 64); err == nil && !math.IsNaN(value) && !math.IsInf(value, 0) {
			values[strings.ReplaceAll(strings.TrimPrefix(line[:separator], "spate_"), `"`, "")] = value
		}
	}
	return values
}

// reading holds the cumulative values of a source.
type reading struct {
	time   time.Time
	values map[string]float64
}

// sampleWriter turns consecutive readings into samples.
type sampleWriter struct {
	mutex    sync.Mutex
	output   *gzip.Writer
	previous map[[2]string]reading
}

func newSampleWriter(output io.Writer) *sampleWriter {
	return &sampleWriter{output: gzip.NewWriter(output), previous: map[[2]string]reading{}}
}

// addReading writes a sample for each second since the source's previous reading, so rates still sum to the
// counter's increase after a failed reading. It flushes them, because the process ends by SIGKILL.
func (w *sampleWriter) addReading(kind, name string, current reading) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := [2]string{kind, name}
	previous, hasPrevious := w.previous[key]
	if hasPrevious && current.time.Unix() <= previous.time.Unix() {
		return nil
	}
	if w.previous[key] = current; !hasPrevious {
		return nil
	}
	values := map[string]float64{}
	for series, value := range current.values {
		if counterName.MatchString(series) {
			value = max(value-previous.values[series], 0) / float64(current.time.Unix()-previous.time.Unix())
		}
		if value != 0 {
			values[series] = roundValue(value)
		}
	}
	for second := previous.time.Unix(); second < current.time.Unix(); second++ {
		if err := json.NewEncoder(w.output).Encode(sample{UnixSecond: second, Kind: kind, Name: name, Values: values}); err != nil {
			return err
		}
	}
	return w.output.Flush()
}

// readSamples accepts input that ends without gzip's trailer.
func readSamples(input io.Reader) ([]sample, error) {
	var samples []sample
	reader, err := gzip.NewReader(input)
	for decoder := json.NewDecoder(reader); err == nil; {
		var next sample
		if err = decoder.Decode(&next); err == nil {
			samples = append(samples, next)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return samples, err
}
