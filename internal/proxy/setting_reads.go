package proxy

import (
	"cmp"
	"strings"

	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/sql/sqlerr"
)

// settingReads holds the settings on which the buffered rows of a portal depend. PostgreSQL would compute those rows with the
// values that the settings have when they are fetched.
type settingReads struct {
	// source has the values with which the node has computed the rows.
	source *settings.Settings
	// evaluated and formatted are as in protocol.Result.
	evaluated, formatted []string
	// changedName is a setting that had changed when the commit would have evaluated the remaining rows, or empty.
	changedName string
}

func (r *settingReads) add(result *protocol.Result) {
	for _, name := range result.EvaluatedSettings {
		r.evaluated = append(r.evaluated, strings.Clone(name))
	}
	for _, name := range result.FormattedSettings {
		r.formatted = append(r.formatted, strings.Clone(name))
	}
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

// finishEvaluation is called by the commit of a cursor WITH HOLD, after which only the text of its rows follows the settings.
func (r *settingReads) finishEvaluation(current *settings.Settings) {
	r.changedName, r.evaluated = r.findChanged(r.evaluated, current), nil
}

// check returns an error if the buffered rows are not valid under current.
func (r *settingReads) check(current *settings.Settings) error {
	name := cmp.Or(r.changedName, r.findChanged(r.evaluated, current), r.findChanged(r.formatted, current))
	if name == "" {
		return nil
	}
	return sqlerr.NewUnsupported(`fetching from a cursor after a change of the parameter "%s", which its query reads,`, name).
		WithHint("Set the parameter before the cursor is opened.")
}
