package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"spate/internal/ops/datadir"
)

func registerDataDirectory(command *cobra.Command, directory *datadir.Directory) {
	command.Flags().StringVar((*string)(directory), "data-dir", "./spate-data", "directory of the cluster's credentials and settings")
}

// byteSize is a flag such as 512MiB or 2GB.
type byteSize int64

func (s *byteSize) Type() string   { return "size" }
func (s *byteSize) String() string { return strconv.FormatInt(int64(*s), 10) }

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size >= 1<<62 {
		return errors.New("expected a size such as 512MiB or 2GB")
	}
	*s = byteSize(size)
	return nil
}

// latencyRange is a flag such as 10ms-30ms, 20ms or 0.
type latencyRange struct{ low, high time.Duration }

func (r *latencyRange) Type() string   { return "range" }
func (r *latencyRange) String() string { return fmt.Sprintf("%v-%v", r.low, r.high) }

func (r *latencyRange) Set(text string) error {
	lowText, highText, isRange := strings.Cut(text, "-")
	if !isRange {
		highText = lowText
	}
	low, lowErr := time.ParseDuration(lowText)
	high, highErr := time.ParseDuration(highText)
	if lowErr != nil || highErr != nil || low > high {
		return errors.New("expected a range such as 10ms-30ms, one duration, or 0")
	}
	r.low, r.high = low, high
	return nil
}

var defaultStorageLatency = latencyRange{10 * time.Millisecond, 30 * time.Millisecond}
