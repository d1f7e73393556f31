package exec

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
)

var commandEvents = []struct {
	command string
	event   catalog.TriggerEvents
}{{"INSERT", catalog.OnInsert}, {"UPDATE", catalog.OnUpdate}, {"DELETE", catalog.OnDelete}}

// withStatementTriggers returns run, preceded by starting the changes of targets. They belong to one modification.
func withStatementTriggers(run Step, targets ...plan.ChangeTarget) Step {
	writer, assigned := targets[0].Writer, targets[0].Change.Assigned
	if !writer.HasStatementTriggers() {
		return run
	}
	var events []catalog.TriggerEvents
	for _, candidate := range commandEvents {
		if slices.ContainsFunc(targets, func(target plan.ChangeTarget) bool { return runsCommand(target.Change, candidate.command) }) {
			events = append(events, candidate.event)
		}
	}
	return func(f *Frame) error {
		if err := f.Batch.StartChanges(writer, assigned, events...); err != nil {
			return err
		}
		return run(f)
	}
}

func runsCommand(change *tree.Modification, command string) bool {
	return change.Command == command || command == "UPDATE" && change.Insertion != nil && change.Insertion.Candidate != change.After
}
