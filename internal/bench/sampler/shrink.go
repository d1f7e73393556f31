package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func newShrinkCommand() *cobra.Command {
	command := &cobra.Command{Use: "shrink FILE", Short: "Replace the samples in FILE by means over several seconds, until it fits", Args: cobra.ExactArgs(1)}
	maxKiB := command.Flags().Int("max-kib", 400, "size that FILE may have")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		encoded, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		samples, err := readSamples(bytes.NewReader(encoded))
		if err != nil {
			return err
		}
		const maxSeconds = 120
		for seconds := int64(1); len(encoded) > *maxKiB<<10; seconds += 1 + seconds/2 {
			if seconds > maxSeconds {
				return fmt.Errorf("means over %d s do not fit in max_kib=%d", maxSeconds, *maxKiB)
			}
			if encoded, err = encodeSamples(averageSamples(samples, seconds)); err != nil {
				return err
			}
		}
		return os.WriteFile(arguments[0], encoded, 0o644)
	}
	return command
}

// averageSamples merges the consecutive samples of a source within each aligned period of that many seconds.
// A machine and its server get half that period, and the cluster an eighth, because compute nodes have most of the bytes.
func averageSamples(samples []sample, seconds int64) []*sample {
	var means []*sample
	latest := map[[2]string]*sample{}
	for _, s := range samples {
		period := (seconds + 1) / 2
		switch s.Kind {
		case "cluster":
			period = (seconds + 7) / 8
		case "node":
			period = seconds
		}
		key := [2]string{s.Kind, s.Name}
		mean := latest[key]
		if mean == nil || mean.UnixSecond+mean.SecondCount != s.UnixSecond || s.UnixSecond%period == 0 {
			mean = &sample{UnixSecond: s.UnixSecond, Kind: s.Kind, Name: s.Name, Values: map[string]float64{}}
			means, latest[key] = append(means, mean), mean
		}
		mean.SecondCount += s.countSeconds()
		for series, value := range s.Values {
			mean.Values[series] += value * float64(s.countSeconds())
		}
	}
	for _, mean := range means {
		for series, sum := range mean.Values {
			mean.Values[series] = roundValue(sum / float64(mean.SecondCount))
		}
	}
	return means
}

func encodeSamples(samples []*sample) ([]byte, error) {
	var encoded bytes.Buffer
	writer := gzip.NewWriter(&encoded)
	var err error
	for _, s := range samples {
		err = errors.Join(err, json.NewEncoder(writer).Encode(s))
	}
	err = errors.Join(err, writer.Close())
	return encoded.Bytes(), err
}
