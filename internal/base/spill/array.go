package spill

// Array is a sequence of bytes with random access. The zero value is empty. All calls must pass the same pool, and Clear must follow the last.
type Array struct{ chunks []chunk }

// ReadAt fills buffer from offset. The range must be below the end of an earlier write.
func (a *Array) ReadAt(buffer []byte, offset int) error {
	return a.visitParts(buffer, offset, func(c *chunk, part []byte, start int) (err error) {
		if c.file == nil {
			copy(part, c.data[start:])
		} else {
			_, err = c.file.ReadAt(part, int64(c.blocks[0])*blockBytes+int64(start))
		}
		return err
	})
}

// WriteAt stores data at offset, and extends a with zeros if that is needed.
func (a *Array) WriteAt(pool *Pool, data []byte, offset int) error {
	for len(a.chunks)*blockBytes < offset+len(data) {
		a.chunks = append(a.chunks, chunk{data: make([]byte, blockBytes), end: blockBytes})
		pool.sealChunk(&a.chunks[len(a.chunks)-1])
	}
	return a.visitParts(data, offset, func(c *chunk, part []byte, start int) (err error) {
		if c.file == nil {
			copy(c.data[start:], part)
		} else {
			_, err = c.file.WriteAt(part, int64(c.blocks[0])*blockBytes+int64(start))
		}
		return err
	})
}

// visitParts splits data, which is at offset, between the chunks. start is the offset of part in c.
func (a *Array) visitParts(data []byte, offset int, visit func(c *chunk, part []byte, start int) error) error {
	for len(data) > 0 {
		start := offset % blockBytes
		length := min(len(data), blockBytes-start)
		if err := visit(&a.chunks[offset/blockBytes], data[:length], start); err != nil {
			return err
		}
		data, offset = data[length:], offset+length
	}
	return nil
}

// Clear removes all bytes.
func (a *Array) Clear(pool *Pool) {
	for index := range a.chunks {
		pool.releaseChunk(&a.chunks[index])
	}
	a.chunks = nil
}
