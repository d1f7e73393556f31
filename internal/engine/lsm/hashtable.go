package lsm

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
)

// A keyed record starts with the length of its key, in keyLengthBytes, and has the key at keyOffset.
const (
	keyLengthBytes = 4
	keyOffset      = 20
)

// allocateKeyed returns a keyed record, and the extraBytes that follow its key.
func (a *arena) allocateKeyed(key []byte, extraBytes int) (arenaAddress, []byte) {
	address, record := a.allocate(keyOffset + len(key) + extraBytes)
	binary.LittleEndian.PutUint32(record, uint32(len(key)))
	copy(record[keyOffset:], key)
	return address, record[keyOffset+len(key):]
}

func (a *arena) getKey(address arenaAddress) []byte {
	record := a.getBytes(address)
	end := keyOffset + int(binary.LittleEndian.Uint32(record))
	return record[keyOffset:end:end]
}

// hashTable finds the keyed records of an arena, by linear probing. It has one writer and concurrent readers.
type hashTable struct {
	// A slot is 0, or the low half of a key's hash above its address plus 1.
	slots atomic.Pointer[[]atomic.Uint64]
	// initialSlots is what slots points to until the table grows, which saves a miss of the processor's cache.
	initialSlots []atomic.Uint64
	keyCount     int
}

func (t *hashTable) initialize(expectedKeyCount int) {
	slotCount := 8
	for slotCount < 2*expectedKeyCount {
		slotCount *= 2
	}
	t.initialSlots, t.keyCount = make([]atomic.Uint64, slotCount), 0
	t.slots.Store(&t.initialSlots)
}

// find returns the address of the record of key. slot is the argument for a following insert.
func (t *hashTable) find(records *arena, key []byte, hash uint64) (address arenaAddress, slot *atomic.Uint64, found bool) {
	slots := *t.slots.Load()
	mask := uint32(len(slots) - 1)
	for index := uint32(hash) & mask; ; index = (index + 1) & mask {
		value := slots[index].Load()
		if value == 0 || uint32(value>>32) == uint32(hash) && bytes.Equal(records.getKey(uint32(value)-1), key) {
			return uint32(value) - 1, &slots[index], value != 0
		}
	}
}

// insert adds or replaces the record of the key for which find has just returned slot.
func (t *hashTable) insert(slot *atomic.Uint64, hash uint64, address arenaAddress) {
	previous := slot.Swap(hash<<32 | uint64(address+1))
	if previous != 0 {
		return
	}
	t.keyCount++
	if slots := *t.slots.Load(); 2*t.keyCount > len(slots) {
		t.slots.Store(new(doubleSlots(slots)))
	}
}

func doubleSlots(slots []atomic.Uint64) []atomic.Uint64 {
	grown := make([]atomic.Uint64, 2*len(slots))
	mask := uint32(len(grown) - 1)
	for index := range slots {
		value := slots[index].Load()
		if value == 0 {
			continue
		}
		target := uint32(value>>32) & mask
		for grown[target].Load() != 0 {
			target = (target + 1) & mask
		}
		grown[target].Store(value)
	}
	return grown
}
