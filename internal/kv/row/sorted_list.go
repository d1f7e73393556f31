package row

import (
	"encoding/binary"
	"sort"
)

// A sorted list has the offset of each item and of its end, followed by the items. So it can be searched without being decoded.
const listOffsetBytes = 4

// EncodeSortedList returns the list of items, which must ascend.
func EncodeSortedList(items [][]byte) []byte {
	end := listOffsetBytes * (len(items) + 1)
	list := binary.BigEndian.AppendUint32(nil, uint32(end))
	for _, item := range items {
		end += len(item)
		list = binary.BigEndian.AppendUint32(list, uint32(end))
	}
	for _, item := range items {
		list = append(list, item...)
	}
	return list
}

// SearchSortedList returns Equal if a result of EncodeSortedList has the target, which compare compares with an item, and otherwise Greater.
func SearchSortedList(list []byte, compare func(item []byte) int) Ordering {
	getOffset := func(index int) int { return int(binary.BigEndian.Uint32(list[listOffsetBytes*index:])) }
	if _, isFound := sort.Find(getOffset(0)/listOffsetBytes-1, func(index int) int { return compare(list[getOffset(index):getOffset(index+1)]) }); isFound {
		return Equal
	}
	return Greater
}
