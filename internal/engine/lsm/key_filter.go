package lsm

// KeyFilter is a Bloom filter of keys.
type KeyFilter []byte

// NewKeyFilter returns an empty filter of about sizeBytes.
func NewKeyFilter(sizeBytes int64) KeyFilter {
	return make(KeyFilter, max(sizeBytes/filterBucketBytes, 1)*filterBucketBytes)
}

// Add adds key to f.
func (f KeyFilter) Add(key []byte) {
	var probe filterProbe
	probe.setHash(hashKey(key))
	probe.setBits(f)
}

// MayContain returns false only if key was not added.
func (f KeyFilter) MayContain(key []byte) bool {
	var probe filterProbe
	probe.setHash(hashKey(key))
	return probe.getUnsetBits(f) == 0
}
