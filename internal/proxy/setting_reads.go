package proxy

import (
	"cmp"
	"strings"

	"spate/internal/base/collect"
	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/sql/sqlerr"
)

// settingReads holds the settings on which the buffered rows of a portal depend. PostgreSQL would compute those rows with the
// values that the settings have when they are fetched.
type settingReads struct {
	// source has the values with which the node has computed the rows.
	source *settings.Settings
	// initial, evaluated and formatted are as in protocol.Result. initial no longer counts once isFetched is set.
	initial, evaluated, formatted []string
	isFetched                     bool
	// changedName is a setting that had changed when the commit would have evaluated the remaining rows, or empty.
	changedName string
}

func (r *settingReads) add(result *protocol.Result) {
	r.initial = append(r.initial, collect.Map(result.InitialSettings, strings.Clone)...)
	r.evaluated = append(r.evaluated, collect.Map(result.EvaluatedSettings, strings.Clone)...)
	r.formatted = append(r.formatted, collect.Map(result.FormattedSettings, strings.Clone)...)
}

// findChanged returns the first of names whose value differs in current, or "".
func (r *settingReads) findChanged(names []string, current *settings.Settings) string {
	if current == r.source {
		return ""
	}
	for _, name := range names {
		previous, wasSet := r.source.Get(name)
		if value, isSet := current.Get(name); value != previous || isSet != wasSet || name == "*" {
			return name
		}
	}
	return ""
}

// findChangedInput is findChanged for the settings that the expressions of the remaining rows have read.
func (r *settingReads) findChangedInput(current *settings.Settings) string {
	if r.isFetched {
		return r.findChanged(r.evaluated, current)
	}
	return cmp.Or(r.findChanged(r.initial, current), r.findChanged(r.evaluated, current))
}

// finishEvaluation is called by the commit of a cursor WITH HOLD, after which only the text of its rows follows the settings.
func (r *settingReads) finishEvaluation(current *settings.Settings) {
	r.changedName, r.initial, r.evaluated = r.findChangedInput(current), nil, nil
}

// check returns an error if the buffered rows are not valid under current.
func (r *settingReads) check(current *settings.Settings) error {
	name := cmp.Or(r.changedName, r.findChangedInput(current), r.findChanged(r.formatted, current))
	if r.isFetched = true; name == "" {
		return nil
	}
	return sqlerr.NewUnsupported(`fetching from a cursor after a change of the parameter "%s", which its query reads,`, name).
		WithHint("Set the parameter before the cursor is opened.")
}
