package exec

import (
	"sort"
	"unsafe"

	"spate/internal/base/spill"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

const (
	// segmentBytes is the size from which a segment of a rowFile takes no further row.
	segmentBytes = 16 << 10
	// minSpilledRowBytes is the memory of rows below which a file would save nothing.
	minSpilledRowBytes = 128 << 10
)

// rowFile holds rows of equal width in a temporary file. Its account covers the list of segments, and what the file could not take.
type rowFile struct {
	memoryAccount
	// pool is nil until the first rows are added.
	pool     *spill.Pool
	data     spill.Array
	encoding types.TemporaryEncoding
	// segments starts with an empty one.
	segments        []rowSegment
	rowCount, width int
}

// rowSegment is the unit in which a rowFile is read. It starts where the previous one ends.
type rowSegment struct{ endRow, endOffset int }

// canSpill reports whether the rows of buffer are worth a temporary file, and the node has a directory for one.
func (f *Frame) canSpill(buffer *RowBuffer) bool {
	return buffer.bytes >= minSpilledRowBytes && f.Execution.Host.GetSpillOptions().Directories != nil
}

func (r *rowFile) reset(f *Frame) {
	if r.pool != nil {
		r.Release(f)
		r.data.Clear(r.pool)
		*r = rowFile{}
	}
}

// addRows appends the rows of source in the order of getRow, and releases the account of source. The caller must then reset source.
func (r *rowFile) addRows(f *Frame, source *RowBuffer, getRow func(index int) []types.Value) error {
	if r.pool == nil {
		r.pool, r.segments, r.width = f.Execution.Host.GetSpillOptions().NewPool(), []rowSegment{{}}, source.width
	}
	source.Release(f)
	var encoded []byte
	for index := range source.RowCount {
		encoded = r.encoding.AppendValues(encoded, getRow(index))
		if r.rowCount++; len(encoded) < segmentBytes && index < source.RowCount-1 {
			continue
		}
		if err := r.addSegment(f, encoded); err != nil {
			return err
		}
		encoded = encoded[:0]
	}
	return nil
}

func (r *rowFile) addSegment(f *Frame, encoded []byte) error {
	offset := r.segments[len(r.segments)-1].endOffset
	if err := r.data.WriteAt(r.pool, encoded, offset); err != nil {
		return table.NewSpillError(err)
	}
	r.segments = append(r.segments, rowSegment{r.rowCount, offset + len(encoded)})
	heldBytes := r.pool.GetMemoryBytes() + r.encoding.GetMemoryBytes() + len(r.segments)*int(unsafe.Sizeof(rowSegment{}))
	if err := r.reserve(f, heldBytes-int(r.bytes)); err != nil {
		return err
	}
	return f.countBytes(len(encoded))
}

// rowFileReader reads consecutive rows of a rowFile. Its account covers one segment.
type rowFileReader struct {
	memoryAccount
	// row is the result of the last readRow.
	row []types.Value
	// unread holds the rest of the current segment, which ends before endRow.
	unread []byte
	endRow int
}

// readRow sets r.row to the row at index. Except in the first call, index must follow that of the last call, or be in a later segment.
func (r *rowFileReader) readRow(f *Frame, file *rowFile, index int) error {
	if index >= r.endRow {
		number := sort.Search(len(file.segments), func(number int) bool { return file.segments[number].endRow > index })
		previous, segment := file.segments[number-1], file.segments[number]
		r.Release(f)
		if err := r.reserve(f, segment.endOffset-previous.endOffset); err != nil {
			return err
		}
		r.row, r.unread, r.endRow = make([]types.Value, file.width), make([]byte, segment.endOffset-previous.endOffset), segment.endRow
		if err := file.data.ReadAt(r.unread, previous.endOffset); err != nil {
			return table.NewSpillError(err)
		}
		for range index - previous.endRow {
			file.encoding.TakeValues(&r.unread, r.row)
		}
	}
	file.encoding.TakeValues(&r.unread, r.row)
	return nil
}
