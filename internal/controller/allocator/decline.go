package allocator

import "time"

// GetDeclineTime returns when the owner last declined an intent for the range with rangeID, or the zero time.
func (t *Tracker) GetDeclineTime(rangeID uint64) time.Time {
	if history := t.ranges[rangeID]; history != nil {
		return history.declinedAt
	}
	return time.Time{}
}
