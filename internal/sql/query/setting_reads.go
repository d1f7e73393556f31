package query

import (
	"cmp"
	"slices"

	"spate/internal/sql/types"
)

// A cursor without side effects runs ahead of its fetches. Its rows are wrong once a setting that it has read changes.

// SettingUse is the part of a query that has read a setting.
type SettingUse uint8

const (
	// InitialEvaluation precedes the first row, and so belongs to the first fetch.
	InitialEvaluation SettingUse = iota
	// LaterEvaluation follows the first row.
	LaterEvaluation
	// RecordFormat is the text of a record in the result.
	RecordFormat
)

// settingReads is the state of Request.ReportSettingRead.
type settingReads struct {
	reported map[settingRead]bool
	use      SettingUse
	// formattedRow is set while the client's sink formats that row.
	formattedRow []types.Value
}

type settingRead struct {
	name string
	use  SettingUse
}

// anySetting is reported in place of a name beyond maxSettingNameBytes or maxSettingReadCount, which bound the size of a reply.
const (
	anySetting          = "*"
	maxSettingNameBytes = 256
	maxSettingReadCount = 64
)

func (r *Runtime) reportSettingRead(name string) {
	if r.request.ReportSettingRead == nil || name == "search_path" && r.routinePath != nil {
		return
	}
	reads := &r.settingReads
	read := settingRead{name, reads.use}
	if reads.formattedRow != nil {
		read.use = RecordFormat
	}
	if len(name) > maxSettingNameBytes || len(reads.reported) >= maxSettingReadCount && !reads.reported[read] {
		read.name = anySetting
	}
	if reads.reported[read] || read.use == RecordFormat && !slices.ContainsFunc(reads.formattedRow, hasTimeInRecord) {
		return
	}
	if reads.reported == nil {
		reads.reported = map[settingRead]bool{}
	}
	reads.reported[read] = true
	r.request.ReportSettingRead(read.name, read.use)
}

// hasTimeInRecord reports whether value contains a record with a field whose text depends on a setting.
func hasTimeInRecord(value types.Value) bool {
	if record := value.Record(); record != nil && slices.ContainsFunc(record.Type.Fields, func(field types.Field) bool {
		element := cmp.Or(field.Type.Element, field.Type)
		return element.Is(types.TimestampTZ) || element.Is(types.Interval)
	}) {
		return true
	}
	return (value.Kind() == types.KindRecord || value.Kind() == types.KindArray) && slices.ContainsFunc(value.Elements(), hasTimeInRecord)
}
