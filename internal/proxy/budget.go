package proxy

// Fractions of Config.GetMemoryUsage.
const (
	// Up to maxAdmittedUsage, the requests that nodes have admitted do not count toward memoryBudget.maxMessageBytes. They may wait for
	// locks, and their nodes bound them.
	maxAdmittedUsage = 0.25
	// Beyond maxRetentionUsage, connections may not retain more. The remaining third is for messages, which exist in several copies.
	maxRetentionUsage = 2.0 / 3
	// maxParseUsage bounds the estimate of one parse. That of parser.MaxTokens fits in a container of 256 MiB.
	maxParseUsage = 7.0 / 8
	// Up to minRefusalUsage, the heap may hold little but the messages that wait for a parse, so none is refused for lack of memory.
	minRefusalUsage = 1.0 / 3
)

// memoryBudget divides Config.MemoryBytes. Rows and caches count toward maxRetentionUsage, and take at most 3/8 of it.
type memoryBudget struct {
	// Beyond messageBytes, reservations for messages succeed only while the others make no progress, up to maxMessageBytes.
	messageBytes, maxMessageBytes int64
	// rowBytes bounds the rows that wait for a fetch in memory.
	rowBytes int64
	// cacheBytes bounds each of the two caches of queryCache.
	cacheBytes int64
	// totalBytes is Config.MemoryBytes.
	totalBytes int64
}

func newMemoryBudget(memoryBytes int64) memoryBudget {
	getShare := func(divisor, maxBytes int64) int64 {
		if memoryBytes == 0 {
			return maxBytes
		}
		return min(memoryBytes/divisor, maxBytes)
	}
	return memoryBudget{
		messageBytes: getShare(16, 64<<20), maxMessageBytes: getShare(8, 256<<20), rowBytes: getShare(8, 64<<20), cacheBytes: getShare(16, 32<<20),
		totalBytes: memoryBytes,
	}
}

// getUsage returns byteCount as a fraction of the proxy's memory, or 0 if that is unknown.
func (b memoryBudget) getUsage(byteCount int) float64 {
	if b.totalBytes == 0 {
		return 0
	}
	return float64(byteCount) / float64(b.totalBytes)
}
