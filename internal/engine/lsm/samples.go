package lsm

// maxSampleCount bounds the keys of a sampler, which has at least half as many unless it has that of every block.
const maxSampleCount = 64

// sampler selects the last keys of blocks that divide a table evenly by size. A tail with few pages needs them for estimates of sizes.
type sampler struct {
	keyIndex
	// pendingBytes counts the blocks after the last sample.
	totalBytes, pendingBytes, intervalBytes int64
}

func (s *sampler) offerBlock(lastKey []byte, byteCount int64) {
	s.totalBytes, s.pendingBytes = s.totalBytes+byteCount, s.pendingBytes+byteCount
	if s.pendingBytes+byteCount/2 < s.intervalBytes {
		return
	}
	s.addBlock(lastKey, 0)
	s.pendingBytes = 0
	if s.getBlockCount() == maxSampleCount {
		var halved keyIndex
		for index := 1; index < maxSampleCount; index += 2 {
			halved.addBlock(s.getKeySuffix(index), 0)
		}
		s.keyIndex, s.intervalBytes = halved, 2*s.totalBytes/maxSampleCount
	}
}

// finishTable appends the samples if they are more than the entries of the table's tail, and resets s.
func (s *sampler) finishTable(buffer, lastKey []byte, tailEntryCount int) []byte {
	if s.pendingBytes > 0 {
		s.addBlock(lastKey, 0)
	}
	if s.getBlockCount() > tailEntryCount {
		s.compress()
		buffer = appendPrefixed(appendPrefixed(appendPrefixed(buffer, s.keyPrefix), s.keyEnds), s.keySuffixes)
	}
	*s = sampler{keyIndex: keyIndex{s.keyPrefix[:0], s.keyEnds[:0], s.keySuffixes[:0], s.commits[:0]}}
	return buffer
}

// getSamples returns keys that divide each index of the table about evenly by size.
func (t *tableTail) getSamples() (samples keyIndex) {
	if len(t.samples) == 0 {
		return t.keyIndex
	}
	encoded := t.samples
	for _, section := range [...]*[]byte{&samples.keyPrefix, &samples.keyEnds, &samples.keySuffixes} {
		*section, encoded = cutPrefixed(encoded)
	}
	return samples
}
