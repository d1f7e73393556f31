package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"spate/internal/bench/driver"
)

// results holds the merged report and the samples of one spike.
type results struct {
	// Run has the parts of the report that the tables use. A latency is a number or "inf".
	Run struct {
		Options  driver.Options `json:"options"`
		Timeline []struct {
			Offered int `json:"offered"`
			Goodput int `json:"goodput"`
			P99     any `json:"p99_ms"`
		} `json:"timeline"`
		WindowP99s []any `json:"window_p99_ms"`
	} `json:"run"`

	samplesByTime map[int64][]sample
}

func readResults(directory string) (*results, error) {
	r := &results{samplesByTime: map[int64][]sample{}}
	reportCount := 0
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != "report.json.gz" && entry.Name() != "samples.gz" {
			return err
		}
		contents, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var samples []sample
		if entry.Name() == "report.json.gz" {
			reportCount++
			err = r.decodeReport(contents)
		} else {
			samples, err = readSamples(bytes.NewReader(contents))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for _, s := range samples {
			for second := s.UnixSecond; second < s.UnixSecond+s.countSeconds(); second++ {
				r.samplesByTime[second] = append(r.samplesByTime[second], s)
			}
		}
		return nil
	})
	if err == nil && (reportCount != 1 || len(r.Run.Timeline) == 0) {
		err = fmt.Errorf("%s has %d files named report.json.gz: expected one, with the figures of a run", directory, reportCount)
	}
	return r, err
}

func (r *results) decodeReport(compressed []byte) error {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return err
	}
	return json.NewDecoder(reader).Decode(r)
}

// selector selects the series whose "KIND/SERIES" starts with a match of a regular expression.
type selector struct {
	pattern *regexp.Regexp
	matches map[[2]string][]string
}

func newSelector(pattern *regexp.Regexp) *selector {
	return &selector{regexp.MustCompile("^(?:" + pattern.String() + ")"), map[[2]string][]string{}}
}

// aggregate is a sum of values over series and seconds. A series's group is the last submatch of the selector.
type aggregate struct {
	total             float64
	byGroup, bySource map[string]float64
}

// sumSeries adds up the run's seconds [start, end).
func (r *results) sumSeries(selected *selector, start, end int) aggregate {
	sum := aggregate{byGroup: map[string]float64{}, bySource: map[string]float64{}}
	for second := start; second < end; second++ {
		for _, s := range r.samplesByTime[r.Run.Options.StartAt.Unix()+int64(second)] {
			for series, value := range s.Values {
				key := [2]string{s.Kind, series}
				match, isCached := selected.matches[key]
				if !isCached {
					match = selected.pattern.FindStringSubmatch(s.Kind + "/" + series)
					selected.matches[key] = match
				}
				if match != nil {
					sum.total += value
					sum.byGroup[match[len(match)-1]] += value
					sum.bySource[s.Name] += value
				}
			}
		}
	}
	return sum
}
