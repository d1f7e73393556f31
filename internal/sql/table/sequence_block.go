package table

import (
	"slices"
	"time"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// This file decides which values a node receives. It does no I/O. See journal/decisions/sequence-blocks.md.

const (
	// A block is sized to last blockDuration, and is not used after blockLifetime, which bounds how far
	// out of order the values of different nodes are.
	blockDuration = 500 * time.Millisecond
	blockLifetime = 2 * time.Second
	blockGrowth   = 4
	maxBlockSize  = 1 << 20

	// With fewer than exactThreshold values left, a node takes only those that statements are waiting for.
	exactThreshold = 1 << 24

	minWindowRowCount = 4
	maxWindowRowCount = 256
	maxWindowStride   = exactThreshold / maxWindowRowCount
)

// block holds count values in rows of width consecutive ones. The rows start stride increments apart.
type block struct {
	first, count  int64
	width, stride int64
	// usedCount values are handed out or skipped.
	usedCount int64
	expiresAt time.Time
}

func newContiguousBlock(first, count int64, now time.Time) block {
	return block{first: first, count: count, width: 1, stride: 1, expiresAt: now.Add(blockLifetime)}
}

// newValueRange returns a contiguous block whose expiry is not used.
func newValueRange(first, count int64) block {
	return block{first: first, count: count, width: 1, stride: 1}
}

func (b *block) countUnused() int64 { return b.count - b.usedCount }
func (b *block) isEmpty() bool      { return b.usedCount == b.count }
func (b *block) isContiguous() bool { return b.width == b.stride }

func (b *block) getValue(index, increment int64) int64 {
	return b.first + (index/b.width*b.stride+index%b.width)*increment
}

// takeValues returns up to maxCount values of b, which must be contiguous.
func (b *block) takeValues(maxCount, increment int64) block {
	taken := newValueRange(b.getValue(b.usedCount, increment), min(maxCount, b.countUnused()))
	b.usedCount += taken.count
	return taken
}

// endsAt reports whether the unused values of b are consecutive and end with value.
func (b *block) endsAt(value, increment int64) bool {
	return !b.isEmpty() && b.isContiguous() && b.getValue(b.count-1, increment) == value
}

// findIndex returns the index of the first unused value that follows previous, or b.count.
func (b *block) findIndex(previous catalog.SequenceState, increment int64) int64 {
	if b.isEmpty() || !previous.IsCalled || isAfter(b.getValue(b.usedCount, increment), previous.Value, increment) {
		return b.usedCount
	}
	if isAfter(previous.Value, b.getValue(b.count-1, increment), increment) {
		return b.count
	}
	if b.isContiguous() {
		return b.usedCount // previous is an unused value, so it dates from before a restart.
	}
	steps := (previous.Value - b.first) / increment
	return steps/b.stride*b.width + min(steps%b.stride+1, b.width)
}

// isAfter reports whether a sequence with increment reaches value later than other.
func isAfter(value, other, increment int64) bool {
	return value != other && value > other == (increment > 0)
}

// window is a range of rowCount × stride values whose columns belong to different nodes. Their blocks interleave, so
// each node can follow a value of another without an allocation.
type window struct {
	first, rowCount, stride int64
	// usedWidth columns are allocated.
	usedWidth int64
	// openedAt is in microseconds since the Unix epoch, on the clock of the first node. It affects only the order of
	// the values of different sessions.
	openedAt int64
}

// counter is the stored state of a sequence. If window.rowCount is not 0, the window ends with state.Value.
type counter struct {
	state  catalog.SequenceState
	window window
}

// blockRequest describes the demand of a node.
type blockRequest struct {
	// neededCount values are awaited, a running statement may use surplusCount more, and size last for blockDuration.
	neededCount, surplusCount, size int64
	// previousValues holds the last values of the waiting sessions.
	previousValues []int64
	// latest is the node's last block. Its unused values are given up.
	latest block
	// isBlockSuperseded is set if a session has brought a value beyond an unexpired block of the node.
	isBlockSuperseded bool
	// isDirect is set if the values of an ordered sequence bypass its allocator, as exactly those near its end must.
	isDirect bool
	now      time.Time
}

// hasIssued reports whether value is within the allocated range. Otherwise it dates from before a restart.
func (c *counter) hasIssued(value, increment int64) bool {
	return c.state.IsCalled && !isAfter(value, c.state.Value, increment)
}

// allocateBlock advances c. The block has a value after each of request.previousValues that c has issued.
func (c *counter) allocateBlock(sequence *catalog.Sequence, request blockRequest) (block, error) {
	first, err := c.getNextValue(sequence, request.latest)
	if err != nil {
		return block{}, err
	}
	remainingCount := countSteps(sequence, first)
	size := max(request.size, request.neededCount)
	if isOrdered(sequence) && request.isDirect != isNearEnd(sequence, first) {
		return block{}, errWrongAllocationPath
	}
	switch {
	case remainingCount < exactThreshold:
		size = max(request.neededCount+min(request.surplusCount, int64(remainingCount/4)), sequence.Cache)
	case isOrdered(sequence):
		size = int64(min(uint64(size), remainingCount-exactThreshold+1))
	case c.isShared(sequence, request):
		return c.allocateColumns(sequence, request, size), nil
	}
	steps := int64(min(remainingCount, uint64(size-1)))
	*c = counter{state: catalog.SequenceState{Value: first + steps*sequence.Increment, IsCalled: true}}
	return newContiguousBlock(first, steps+1, request.now), nil
}

// getNextValue starts with the unused values of latest if no node has allocated since, so that a sequence used on
// one node has no gaps.
func (c *counter) getNextValue(sequence *catalog.Sequence, latest block) (int64, error) {
	switch {
	case !c.state.IsCalled:
		return c.state.Value, nil
	case latest.endsAt(c.state.Value, sequence.Increment):
		return latest.getValue(latest.usedCount, sequence.Increment), nil
	case countSteps(sequence, c.state.Value) > 0:
		return c.state.Value + sequence.Increment, nil
	case sequence.Increment > 0 && sequence.Cycles:
		return sequence.Minimum, nil
	case sequence.Cycles:
		return sequence.Maximum, nil
	}
	return 0, newExhaustionError(sequence)
}

func newExhaustionError(sequence *catalog.Sequence) error {
	if sequence.Increment > 0 {
		return sqlerr.New(sqlerr.SequenceGeneratorLimitExceeded, `nextval: reached maximum value of sequence "%s" (%d)`, sequence.Name, sequence.Maximum)
	}
	return sqlerr.New(sqlerr.SequenceGeneratorLimitExceeded, `nextval: reached minimum value of sequence "%s" (%d)`, sequence.Name, sequence.Minimum)
}

// getOpenWindow returns the zero value if there is no window, or it is old or has another increment.
func (c *counter) getOpenWindow(increment int64, now time.Time) window {
	w := c.window
	if w.first+(w.rowCount*w.stride-1)*increment != c.state.Value || w.getAge(now) > blockLifetime-blockDuration {
		return window{}
	}
	return w
}

func (w window) getAge(now time.Time) time.Duration {
	return max(now.Sub(time.UnixMicro(w.openedAt)), time.Microsecond)
}

func (w window) contains(b block, increment int64) bool {
	return w.rowCount > 0 && !b.isContiguous() && !isAfter(w.first, b.first, increment)
}

// isShared reports whether sessions alternate between nodes that use the sequence.
func (c *counter) isShared(sequence *catalog.Sequence, request blockRequest) bool {
	if !c.state.IsCalled || request.latest.endsAt(c.state.Value, sequence.Increment) {
		return false
	}
	w := c.getOpenWindow(sequence.Increment, request.now)
	isOnlyMember := w.contains(request.latest, sequence.Increment) && w.usedWidth == request.latest.width
	return request.isBlockSuperseded || w.rowCount > 0 && !isOnlyMember
}

// allocateColumns takes about size values from the open window, or else from a new one.
func (c *counter) allocateColumns(sequence *catalog.Sequence, request blockRequest, size int64) block {
	increment := sequence.Increment
	last := c.getOpenWindow(increment, request.now)
	stride := max(last.usedWidth+last.usedWidth/4+1, last.stride*3/4)
	if last.rowCount > 0 && !last.contains(request.latest, increment) {
		columns := last.getColumns(size, increment, request.now)
		isBehind := slices.ContainsFunc(request.previousValues, func(value int64) bool {
			return c.hasIssued(value, increment) && !isAfter(columns.getValue(columns.count-1, increment), value, increment)
		})
		if last.usedWidth+columns.width > last.stride {
			stride = 2 * (last.usedWidth + 1)
		} else if !isBehind {
			c.window.usedWidth += columns.width
			return columns
		}
	}
	rowCount := min(last.rowCount*int64(blockDuration)/int64(last.getAge(request.now)), 2*last.rowCount)
	rowCount = min(max(rowCount, size, minWindowRowCount), maxWindowRowCount)
	width := (size + rowCount - 1) / rowCount
	c.window = window{
		first: c.state.Value + increment, rowCount: rowCount, stride: min(max(stride, 2*width), maxWindowStride), openedAt: request.now.UnixMicro(),
	}
	columns := c.window.getColumns(size, increment, request.now)
	c.window.usedWidth = columns.width
	c.state.Value += rowCount * c.window.stride * increment
	return columns
}

// getColumns returns the block of at least size values that starts at the first free column of w.
func (w window) getColumns(size, increment int64, now time.Time) block {
	width := (size + w.rowCount - 1) / w.rowCount
	return block{
		first: w.first + w.usedWidth*increment, count: w.rowCount * width, width: width, stride: w.stride,
		expiresAt: now.Add(blockLifetime - w.getAge(now)),
	}
}

func isNearEnd(sequence *catalog.Sequence, value int64) bool {
	return countSteps(sequence, value) < exactThreshold
}

// countSteps returns the number of values after value within the bounds of sequence.
func countSteps(sequence *catalog.Sequence, value int64) uint64 {
	switch {
	case sequence.Increment > 0 && value < sequence.Maximum:
		return uint64(sequence.Maximum-value) / uint64(sequence.Increment)
	case sequence.Increment < 0 && value > sequence.Minimum:
		return uint64(value-sequence.Minimum) / uint64(-sequence.Increment)
	}
	return 0
}
