package query

import (
	"slices"

	"spate/internal/sql/types"
)

// A cursor without side effects runs ahead of its fetches. Its rows are wrong once a setting that it has read changes.

// settingReads is the state of Request.ReportSettingRead.
type settingReads struct {
	reported map[settingRead]bool
	// formattedRow is set while the client's sink formats that row.
	formattedRow []types.Value
}

type settingRead struct {
	name     string
	isFormat bool
}

// anySetting is reported in place of a name beyond maxSettingNameBytes or maxSettingReadCount, which bound the size of a reply.
const (
	anySetting          = "*"
	maxSettingNameBytes = 256
	maxSettingReadCount = 64
)

func (r *Runtime) reportSettingRead(name string) {
	if r.request.ReportSettingRead == nil {
		return
	}
	reads := &r.settingReads
	read := settingRead{name, reads.formattedRow != nil}
	if len(name) > maxSettingNameBytes || len(reads.reported) >= maxSettingReadCount && !reads.reported[read] {
		read.name = anySetting
	}
	if read.isFormat && !slices.ContainsFunc(reads.formattedRow, containsRecord) || reads.reported[read] {
		return
	}
	if reads.reported == nil {
		reads.reported = map[settingRead]bool{}
	}
	reads.reported[read] = true
	r.request.ReportSettingRead(read.name, read.isFormat)
}

func containsRecord(value types.Value) bool {
	return value.Kind() == types.KindRecord || value.Kind() == types.KindArray && slices.ContainsFunc(value.Elements(), containsRecord)
}
