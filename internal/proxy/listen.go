package proxy

import (
	"cmp"
	"context"
	"maps"
	"math"
	"time"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/protocol"
	"spate/internal/sql/catalog"
	"spate/internal/sql/notify"
	"spate/internal/sql/sqlerr"
)

// maxChannelCount bounds the channels of a connection, and the LISTEN and UNLISTEN commands of a transaction.
const maxChannelCount = 10_000

// channelBytes estimates the memory of one channel of a connection, in the client and in the feed.
const channelBytes = 400

// listenTimeout bounds the wait of a commit for the end of the notifications, which can follow a backlog.
const listenTimeout = 5 * protocol.MaxPartitionWait

var errNotificationsUnavailable = &kv.RetryError{Cause: kv.Move, Detail: "the partition of the notifications is unavailable"}

// channelChange is a LISTEN or an UNLISTEN, which takes effect at the commit. An empty name stands for all channels.
type channelChange struct {
	name     string
	isListen bool
}

// channelSet maps the name of each channel to the position of its first batch.
type channelSet map[string]int64

func (c *client) addChannelChange(change channelChange) error {
	t := &c.transaction
	if len(t.channelChanges) == maxChannelCount {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "transaction exceeds the limit of %d LISTEN and UNLISTEN commands", maxChannelCount)
	}
	if change.isListen {
		if err := c.proxy.retainedMemory.checkGrowth((len(c.channels) + len(t.channelChanges) + 1) * channelBytes); err != nil {
			return err
		}
	}
	if change.isListen || len(c.channels)+len(t.channelChanges) > 0 {
		t.channelChanges = append(t.channelChanges, change)
	}
	return nil
}

// commitWithChannelChanges is runBatch for the commit. It subscribes first, so that the client gets its own notifications.
// Before it unsubscribes, it delivers those that were acknowledged earlier.
func (c *client) commitWithChannelChanges() error {
	if err := c.runBatch(false); err != nil {
		return err
	}
	const unknownPosition = -1
	previous, final := c.channels, channelSet{}
	maps.Copy(final, previous)
	for _, change := range c.transaction.channelChanges {
		if position, exists := previous[change.name]; change.isListen && exists {
			final[change.name] = position
		} else if change.isListen {
			final[change.name] = unknownPosition
		} else if delete(final, change.name); change.name == "" {
			clear(final)
		}
	}
	if len(final) > maxChannelCount {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "connection exceeds the limit of %d channels", maxChannelCount)
	}
	union := maps.Clone(final)
	maps.Copy(union, previous)
	hasNewChannel, hasRemovedChannel := len(union) > len(previous), len(union) > len(final)
	if hasNewChannel {
		if err := c.proxy.retainedMemory.checkGrowth(len(union) * channelBytes); err != nil {
			return err
		}
	}
	var end protocol.NotificationPosition
	if hasNewChannel || hasRemovedChannel {
		if err := c.findNotificationEnd(&end, hasRemovedChannel); err != nil {
			return err
		}
	}
	for name, position := range final {
		if position == unknownPosition {
			final[name], union[name] = end.Position, end.Position
		}
	}
	c.setChannels(union)
	err := c.runBatch(true)
	if err != nil {
		final = previous
	} else if hasRemovedChannel {
		c.deliverNotificationsBefore(end.Position)
	}
	c.setChannels(final)
	return err
}

// findNotificationEnd also waits for the feed to reach end, with waitsForFeed.
func (c *client) findNotificationEnd(end *protocol.NotificationPosition, waitsForFeed bool) error {
	return c.runInterruptibly(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeoutCause(ctx, listenTimeout, errNotificationsUnavailable)
		defer cancel()
		ctx, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		defer time.AfterFunc(protocol.MaxPartitionWait, func() { // I12
			if c.proxy.router.findLink(&protocol.Request{Route: notify.GetRoute()}) == nil {
				fail(errNotificationsUnavailable)
			}
		}).Stop()
		feed := &c.proxy.notifications
		if err := feed.callNode(ctx, protocol.MethodFindNotificationEnd, &cluster.Empty{}, end); err != nil || !waitsForFeed {
			return err
		}
		return feed.waitForPosition(ctx, end.Position)
	})
}

// setChannels makes channels, which may be nil, the subscriptions of c.
func (c *client) setChannels(channels channelSet) {
	if len(c.channels)+len(channels) == 0 {
		return
	}
	feed, database := &c.proxy.notifications, cmp.Or(c.settings.Current.DatabaseID, catalog.DatabaseOID)
	c.listener = cmp.Or(c.listener, &listener{client: c})
	for name, position := range channels {
		if _, exists := c.channels[name]; !exists {
			feed.subscribe(c.listener, notify.Channel{Database: database, Name: name}, position)
		}
	}
	for name := range c.channels {
		if _, isKept := channels[name]; !isKept {
			feed.unsubscribe(c.listener, notify.Channel{Database: database, Name: name}, len(channels) == 0)
		}
	}
	c.channels = channels
}

// isListening reports whether c, which waits for a message, receives notifications now.
func (c *client) isListening() bool {
	return len(c.channels) > 0 && !c.transaction.isExplicit && !c.hasStartedSeries
}

// deliverNotifications writes all that have arrived. notificationFeed.stopWaiting must follow.
func (c *client) deliverNotifications() { c.deliverNotificationsBefore(math.MaxInt64) }

// deliverNotificationsBefore is deliverNotifications for the batches that precede endPosition.
func (c *client) deliverNotificationsBefore(endPosition int64) {
	database := cmp.Or(c.settings.Current.DatabaseID, catalog.DatabaseOID)
	for c.checkTermination() == nil {
		batch := c.proxy.notifications.takeBatch(c.listener, endPosition)
		if batch == nil {
			return
		}
		for _, message := range batch.messages {
			if start, exists := c.channels[message.channel.Name]; exists && message.channel.Database == database && batch.position >= start {
				c.output = append(c.output, message.encoded...)
				c.flushOutputIfFull()
			}
		}
		c.flushOutput()
		c.releaseBuffers()
	}
}
