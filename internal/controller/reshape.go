package controller

import (
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

// startReshapes starts one task per source for the intents of view above lastID, and returns the highest ID so far.
// A later version only adds intents with higher IDs.
func (l *leader) startReshapes(view *cluster.View, lastID uint64) uint64 {
	first, _ := cluster.SearchByID(view.Intents, lastID+1)
	bySource := map[uint64][]*cluster.Intent{}
	for _, intent := range view.Intents[first:] {
		bySource[intent.Source] = append(bySource[intent.Source], intent)
		lastID = intent.Id
	}
	for _, intents := range bySource {
		l.startTask(taskKey{kind: reshapeTask, id: intents[0].Id}, func(*cluster.View, taskKey) error { return l.completeIntents(intents) })
	}
	return lastID
}

// completeIntents asks the common source of intents to apply them, until all have ended. If the source is sealed
// first, its log decides.
func (l *leader) completeIntents(intents []*cluster.Intent) error {
	for start := time.Now(); l.ctx.Err() == nil; {
		view := l.client.GetView()
		source := view.GetNode(intents[0].Source)
		open := slices.DeleteFunc(slices.Clone(intents), func(intent *cluster.Intent) bool {
			_, isOpen := cluster.SearchByID(view.Intents, intent.Id)
			return !isOpen
		})
		if len(open) == 0 || !source.IsLive() {
			l.Logger.Debug("intents ended", "source", intents[0].Source, "count", len(intents), "duration", time.Since(start))
			return nil
		}
		request := &cluster.ReshapeBatch{Intents: open, IsUrgent: l.monitor.getHealth(source.Id).hasUrgentMoves()}
		response := &cluster.ReshapeResults{}
		if err := l.callNode(l.ctx, source, cluster.MethodReshape, request, response); err != nil {
			return err
		}
		l.mustUpdate(func(d *draft.Draft) {
			for _, result := range slices.Backward(response.Results) { // removing the last intent moves no other
				l.endIntent(d, result)
			}
		})
	}
	return nil
}

func (l *leader) endIntent(d *draft.Draft, result *cluster.ReshapeResult) {
	if !result.IsDeclined {
		d.AcceptIntent(result.IntentId, result.Acquired)
		return
	}
	intent := d.DropIntent(result.IntentId)
	if intent != nil {
		l.trackerMu.Lock()
		defer l.trackerMu.Unlock()
		l.tracker.RecordDecline(time.Now(), intent)
	}
}
