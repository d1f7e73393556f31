package draft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

// fakeFinal lists the epochs that a node owned at the end of its log.
type fakeFinal struct {
	epochs    []uint64
	isApplied bool
}

func (f fakeFinal) HasApplied(*cluster.Intent) bool { return f.isApplied }
func (f fakeFinal) Owns(_, epoch uint64) bool       { return slices.Contains(f.epochs, epoch) }

// newDraft returns four nodes and one range, which is granted to node 1 and not yet acquired.
func newDraft(t *testing.T) *Draft {
	all := keys.AllRoutes()
	d := New(&cluster.State{
		NextNodeId: 1, NextEpoch: 2, Counters: &cluster.Counters{}, Ranges: []*cluster.Range{{Id: 1, Start: all.Start, End: all.End, IsInitial: true}},
	})
	for token := range byte(4) {
		d.Register(&cluster.RegisterRequest{Token: []byte{token}})
	}
	require.NoError(t, d.Regrant(0, nil, chooseNode(1)))
	return d
}

func chooseNode(id uint64) func([]*cluster.Range) []uint64 {
	return func(ranges []*cluster.Range) []uint64 { return slices.Repeat([]uint64{id}, len(ranges)) }
}

func failOver(d *Draft, id uint64, final Final, successor uint64) error {
	d.EditNode(id, func(node *cluster.Node) bool { node.State = cluster.NodeState_SEALED; return true })
	d.MarkRecovered(id, &cluster.CheckpointReference{}, final)
	return d.Regrant(id, final, chooseNode(successor))
}

func startMoveToNode2(t *testing.T, d *Draft) *cluster.Intent {
	d.MarkAcquired(d.Ranges[0])
	intent, err := d.AddIntent(d.Ranges, []Subrange{{Owner: 2}})
	require.NoError(t, err)
	return intent
}

func requireAssignment(t *testing.T, d *Draft, owner, source, sourceEpoch uint64) {
	t.Helper()
	require.Equal(t, []uint64{owner, source, sourceEpoch}, []uint64{d.Ranges[0].Owner, d.Ranges[0].Source, d.Ranges[0].SourceEpoch})
}

func TestRegisterIsIdempotent(t *testing.T) {
	require.EqualValues(t, 3, newDraft(t).Register(&cluster.RegisterRequest{Token: []byte{2}}))
}

func TestFirstGrantStaysEmptyOnlyUntilAcquired(t *testing.T) {
	d := newDraft(t)
	require.NoError(t, failOver(d, 1, fakeFinal{}, 2))
	require.True(t, d.Ranges[0].IsInitial)
	epoch := d.Ranges[0].Epoch
	require.NoError(t, failOver(d, 2, fakeFinal{epochs: []uint64{epoch}}, 3))
	require.False(t, d.Ranges[0].IsInitial)
	requireAssignment(t, d, 3, 2, epoch)
}

func TestSourceSurvivesSuccessorsThatNeverAcquire(t *testing.T) {
	d := newDraft(t)
	first := d.Ranges[0]
	require.NoError(t, failOver(d, 1, fakeFinal{epochs: []uint64{first.Epoch}}, 2))
	second := d.Ranges[0]
	require.NoError(t, failOver(d, 2, fakeFinal{}, 3))
	d.MarkAcquired(second) // late, and for an earlier grant
	requireAssignment(t, d, 3, 1, first.Epoch)
}

func TestSealedLogDecidesIntent(t *testing.T) {
	d := newDraft(t)
	intent := startMoveToNode2(t, d)
	require.NoError(t, failOver(d, 1, fakeFinal{isApplied: true}, 3))
	requireAssignment(t, d, 2, 1, intent.Outputs[0].Epoch)

	d = newDraft(t)
	intent = startMoveToNode2(t, d)
	require.NoError(t, failOver(d, 1, fakeFinal{epochs: []uint64{intent.Inputs[0].Epoch}}, 3))
	d.AcceptIntent(intent.Id, nil)
	requireAssignment(t, d, 3, 1, intent.Inputs[0].Epoch)
}

func TestRangeReachesTargetAfterItsRecovery(t *testing.T) {
	d := newDraft(t)
	intent := startMoveToNode2(t, d)
	final := fakeFinal{epochs: []uint64{intent.Outputs[0].Epoch}}
	require.NoError(t, failOver(d, 2, final, 3))
	require.True(t, GetReferencedNodes(d.State)[2])
	d.AcceptIntent(intent.Id, nil)
	require.NoError(t, d.Regrant(2, final, chooseNode(3)))
	requireAssignment(t, d, 3, 2, intent.Outputs[0].Epoch)
}

func TestRangeWithoutContentsIsNeverGranted(t *testing.T) {
	d := newDraft(t)
	d.MarkAcquired(d.Ranges[0])
	require.Error(t, failOver(d, 1, fakeFinal{}, 2))
	requireAssignment(t, d, 1, 0, 0)
}

func TestBusyRangeTakesNoIntent(t *testing.T) {
	d := newDraft(t)
	_, err := d.AddIntent(d.Ranges, []Subrange{{Owner: 2}})
	require.ErrorIs(t, err, ErrBusy)
	startMoveToNode2(t, d)
	_, err = New(d.State).AddIntent(d.Ranges, []Subrange{{Owner: 3}})
	require.ErrorIs(t, err, ErrBusy)
}
