// Package draft holds the transitions of the cluster state (I8). It does no I/O. Every transition checks
// its own precondition, because the decision to make it may rest on an older version.
package draft

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

// ErrBusy reports a range that has changed, is under an intent or awaits its owner. Try again later.
var ErrBusy = errors.New("range is being moved, split, merged or recovered")

// Draft is the next version of the cluster state.
type Draft struct {
	*cluster.State
	// IsChanged reports whether any transition took effect.
	IsChanged bool
	// reshaping holds the IDs of the inputs of all intents.
	reshaping map[uint64]bool
}

// New returns a draft that equals state.
func New(state *cluster.State) *Draft {
	return &Draft{State: state.Copy(), reshaping: GetInputIDs(state)}
}

// GetInputIDs returns the IDs of the ranges that are under an intent.
func GetInputIDs(state *cluster.State) map[uint64]bool {
	ids := map[uint64]bool{}
	for _, intent := range state.Intents {
		for _, input := range intent.Inputs {
			ids[input.Id] = true
		}
	}
	return ids
}

// GetReferencedNodes returns the IDs of the nodes that a range or an intent names.
func GetReferencedNodes(state *cluster.State) map[uint64]bool {
	ids := map[uint64]bool{}
	for _, current := range state.Ranges {
		ids[current.Owner], ids[current.Source] = true, true
	}
	for _, intent := range state.Intents {
		for _, output := range intent.Outputs {
			ids[output.Owner] = true
		}
	}
	return ids
}

func (d *Draft) allocateEpoch() uint64 {
	d.NextEpoch++
	return d.NextEpoch - 1
}

// Register adds a node, unless one with the request's token exists, and returns its ID.
func (d *Draft) Register(request *cluster.RegisterRequest) uint64 {
	if index := slices.IndexFunc(d.Nodes, func(node *cluster.Node) bool { return bytes.Equal(node.Token, request.Token) }); index >= 0 {
		return d.Nodes[index].Id
	}
	node := &cluster.Node{
		Id: d.NextNodeId, Address: request.Address, Instance: request.Instance, Pid: request.Pid,
		Cores: request.Cores, Token: request.Token, HostName: request.HostName, Zone: request.Zone, HasRing: true,
	}
	d.Nodes, d.NextNodeId, d.IsChanged = append(d.Nodes, node), node.Id+1, true
	return node.Id
}

// EditNode passes a copy of the node to edit, and keeps the copy if edit returns true.
func (d *Draft) EditNode(id uint64, edit func(*cluster.Node) bool) bool {
	index, ok := cluster.SearchByID(d.Nodes, id)
	if !ok {
		return false
	}
	node := d.Nodes[index].CloneVT()
	if !edit(node) {
		return false
	}
	d.Nodes[index], d.IsChanged = node, true
	return true
}

// SetLiveState moves a live node to SERVING, DRAINING or SEALING.
func (d *Draft) SetLiveState(id uint64, state cluster.NodeState) bool {
	isChanged := d.EditNode(id, func(node *cluster.Node) bool {
		isAllowed := node.IsLive() && node.State != state
		node.State = state
		return isAllowed
	})
	if isChanged && state == cluster.NodeState_SEALING {
		d.Counters.Seals++
	}
	return isChanged
}

// RemoveNode removes a node. The caller has checked that nothing needs its log or checkpoint.
func (d *Draft) RemoveNode(id uint64) {
	if index, ok := cluster.SearchByID(d.Nodes, id); ok {
		d.Nodes, d.IsChanged = slices.Delete(d.Nodes, index, index+1), true
	}
}

// findAssignment returns the index of the range that has the ID and epoch of assignment.
func (d *Draft) findAssignment(assignment *cluster.Range) (index int, ok bool) {
	index = d.FindRangeIndex(assignment.Start)
	return index, d.Ranges[index].Id == assignment.Id && d.Ranges[index].Epoch == assignment.Epoch
}

func (d *Draft) editRange(index int, edit func(*cluster.Range)) {
	edited := d.Ranges[index].CloneVT()
	edit(edited)
	d.Ranges[index], d.IsChanged = edited, true
}

// IsBusy reports whether current, a range of the draft, can take no intent now.
func (d *Draft) IsBusy(current *cluster.Range) bool {
	return current.IsPending() || d.reshaping[current.Id] || !d.GetNode(current.Owner).IsLive()
}

// Pin keeps the start of the range at index from being merged away, unless the range is under an intent.
func (d *Draft) Pin(index int) {
	if current := d.Ranges[index]; !current.IsPinned && !d.reshaping[current.Id] {
		d.editRange(index, func(edited *cluster.Range) { edited.IsPinned = true })
	}
}

// Subrange describes one output of an intent. It ends where the next one starts.
type Subrange struct {
	Start    []byte
	Owner    uint64
	IsPinned bool
}

// AddIntent records the intent to replace inputs, which are adjacent ranges of one owner, by subranges. The
// first subrange takes its start and pin from the first input.
func (d *Draft) AddIntent(inputs []*cluster.Range, subranges []Subrange) (*cluster.Intent, error) {
	if len(inputs) == 0 || len(subranges) == 0 {
		return nil, errors.New("an intent needs inputs and outputs")
	}
	first := d.FindRangeIndex(inputs[0].Start)
	intent := &cluster.Intent{Source: d.Ranges[first].Owner}
	for offset, input := range inputs {
		if index, ok := d.findAssignment(input); !ok || d.IsBusy(d.Ranges[index]) {
			return nil, ErrBusy
		} else if index != first+offset || d.Ranges[index].Owner != intent.Source {
			return nil, fmt.Errorf("range %d is not the next range of node %d", input.Id, intent.Source)
		}
	}
	intent.Inputs = slices.Clone(d.Ranges[first : first+len(inputs)])
	for index, subrange := range subranges {
		output := &cluster.Range{Start: subrange.Start, End: inputs[len(inputs)-1].End, Owner: subrange.Owner, IsPinned: subrange.IsPinned}
		if index == 0 {
			output.Start, output.IsPinned = intent.Inputs[0].Start, intent.Inputs[0].IsPinned
		}
		if index+1 < len(subranges) {
			output.End = subranges[index+1].Start
		}
		if output.Span().IsEmpty() || len(output.Start) < keys.GroupLength {
			return nil, fmt.Errorf("output %d has invalid bounds %x and %x", index, output.Start, output.End)
		}
		if !d.GetNode(subrange.Owner).IsLive() {
			return nil, fmt.Errorf("node %d is not live", subrange.Owner)
		}
		intent.Outputs = append(intent.Outputs, output)
	}
	intent.Id = d.allocateEpoch()
	for _, output := range intent.Outputs {
		output.Epoch = d.allocateEpoch()
		output.Id = output.Epoch
	}
	if len(inputs) == 1 && len(subranges) == 1 {
		intent.Outputs[0].Id = inputs[0].Id
	}
	for _, input := range inputs {
		d.reshaping[input.Id] = true
	}
	d.Intents, d.IsChanged = append(d.Intents, intent), true
	return intent, nil
}

// DropIntent removes an intent that its source will never apply. It returns nil if the intent has ended.
func (d *Draft) DropIntent(id uint64) *cluster.Intent {
	index, ok := cluster.SearchByID(d.Intents, id)
	if !ok {
		return nil
	}
	intent := d.Intents[index]
	d.Intents, d.IsChanged = slices.Delete(d.Intents, index, index+1), true
	for _, input := range intent.Inputs {
		delete(d.reshaping, input.Id)
	}
	return intent
}

// AcceptIntent replaces the inputs of an intent that its source has logged by the outputs. acquired
// holds the IDs of the outputs whose owner is known to have a durable Acquire.
func (d *Draft) AcceptIntent(id uint64, acquired []uint64) {
	intent := d.DropIntent(id)
	if intent == nil {
		return
	}
	acquired = slices.Sorted(slices.Values(acquired))
	outputs := make([]*cluster.Range, len(intent.Outputs))
	for index, output := range intent.Outputs {
		outputs[index] = output.CloneVT()
		if output.Owner == intent.Source {
			continue
		}
		d.Counters.Moves++
		if _, isAcquired := slices.BinarySearch(acquired, output.Id); !isAcquired {
			outputs[index].Source, outputs[index].SourceEpoch = intent.Source, output.Epoch
		}
	}
	d.Counters.Splits += uint64(len(outputs) - 1)
	d.Counters.Merges += uint64(len(intent.Inputs) - 1)
	first := d.FindRangeIndex(intent.Inputs[0].Start)
	d.Ranges = slices.Replace(d.Ranges, first, first+len(intent.Inputs), outputs...)
}

// MarkAcquired records that the owner of assignment has a durable Acquire for it.
func (d *Draft) MarkAcquired(assignment *cluster.Range) {
	if index, ok := d.findAssignment(assignment); ok && d.Ranges[index].IsPending() {
		d.editRange(index, func(edited *cluster.Range) { edited.Source, edited.SourceEpoch, edited.IsInitial = 0, 0, false })
	}
}

// Final describes the end of a RECOVERED node's log.
type Final interface {
	HasApplied(intent *cluster.Intent) bool
	Owns(rangeID, epoch uint64) bool
}

// MarkRecovered records the final checkpoint of a SEALED node and ends the intents whose source it is.
func (d *Draft) MarkRecovered(id uint64, checkpoint *cluster.CheckpointReference, final Final) {
	if d.GetNode(id).GetState() != cluster.NodeState_SEALED {
		return
	}
	d.EditNode(id, func(node *cluster.Node) bool {
		node.State, node.Checkpoint = cluster.NodeState_RECOVERED, checkpoint
		return true
	})
	for _, intent := range slices.Clone(d.Intents) {
		switch {
		case intent.Source != id:
		case final.HasApplied(intent):
			d.AcceptIntent(intent.Id, nil)
		default:
			d.DropIntent(intent.Id)
		}
	}
}

// Regrant gives the ranges of a RECOVERED node, or the unowned range if id is 0, to the nodes that
// chooseOwners returns: one for each range, or none if no node can take them. A range whose contents
// are in no known log keeps its owner and causes an error, because any grant would lose data.
func (d *Draft) Regrant(id uint64, final Final, chooseOwners func([]*cluster.Range) []uint64) (err error) {
	if id != 0 && d.GetNode(id).GetState() != cluster.NodeState_RECOVERED {
		return nil
	}
	var orphans []*cluster.Range
	for _, current := range d.Ranges {
		switch {
		case current.Owner != id:
		case current.IsPending() || final.Owns(current.Id, current.Epoch):
			orphans = append(orphans, current)
		default:
			err = fmt.Errorf("final checkpoint of node %d lacks range %d at epoch %d", id, current.Id, current.Epoch)
		}
	}
	if len(orphans) == 0 {
		return err
	}
	for position, owner := range chooseOwners(orphans) {
		d.editRange(d.FindRangeIndex(orphans[position].Start), func(edited *cluster.Range) {
			if id != 0 && final.Owns(edited.Id, edited.Epoch) {
				edited.Source, edited.SourceEpoch, edited.IsInitial = id, edited.Epoch, false
			}
			edited.Owner, edited.Epoch = owner, d.allocateEpoch()
		})
	}
	return err
}
