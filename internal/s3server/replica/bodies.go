package replica

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"time"

	"spate/internal/base/priority"
	"spate/internal/s3server/disk"
)

// transferChunkSize is the number of body bytes that one read or copy handles. It is a multiple of disk.BlockSize.
const transferChunkSize = 1 << 20

// maxDiskReadCount bounds the threads that a hung disk can block.
const maxDiskReadCount = 1024

func isUploadExpired(uploadEpoch, epoch uint64) bool { return epoch > uploadEpoch+1 }

// getFileName ends in a random suffix, because an upload and a repair may store one body at once.
func getFileName(shardIndex int, uploadEpoch uint64, id disk.BodyID) string {
	return fmt.Sprintf("%d-%d-%x-%s", shardIndex, uploadEpoch, id, rand.Text()[:8])
}

// loadBodyFiles registers every file as an upload. Loading the state then claims those that are live.
func (n *Node) loadBodyFiles() error {
	names, err := n.bodyDirectory.List()
	for _, name := range names {
		var shardIndex uint
		var uploadEpoch uint64
		var idText string
		if _, err := fmt.Sscanf(name, "%d-%d-%32s", &shardIndex, &uploadEpoch, &idText); err != nil {
			continue
		}
		id, err := hex.DecodeString(idText)
		if err == nil && len(id) == len(disk.BodyID{}) && shardIndex < uint(len(n.shards)) && n.shards[shardIndex] != nil {
			n.shards[shardIndex].addFile(disk.BodyID(id), name, uploadEpoch)
		}
	}
	return err
}

func (s *shard) addFile(id disk.BodyID, name string, uploadEpoch uint64) {
	if s.files[id] != "" {
		s.node.obsoleteFiles = append(s.node.obsoleteFiles, name)
		return
	}
	s.files[id] = name
	if _, isLive := s.missing[id]; isLive {
		delete(s.missing, id)
	} else {
		s.uploads[id] = uploadEpoch
	}
}

func (s *shard) removeFile(id disk.BodyID) {
	if name := s.files[id]; name != "" {
		s.node.obsoleteFiles = append(s.node.obsoleteFiles, name)
		delete(s.files, id)
		delete(s.uploads, id)
	}
}

func (s *shard) removeExpiredUploads() {
	for id, uploadEpoch := range s.uploads {
		if isUploadExpired(uploadEpoch, s.epoch) {
			s.removeFile(id)
		}
	}
}

// maxLeaderlessUploadTicks is how long a replica without a leader accepts uploads. It exceeds an election.
const maxLeaderlessUploadTicks = int(5 * time.Second / tickInterval)

// storeUpload is storeFile for a PUT. A replica that applies no entries refuses it, because it would keep every such file.
func (s *shard) storeUpload(ctx context.Context, object Object, readChunk func(encodedOffset, encodedLength int64) ([]byte, error)) (uploadEpoch uint64, err error) {
	s.node.mu.Lock()
	isDetached := s.raft == nil || s.leader == noLeader && s.leaderlessTicks > maxLeaderlessUploadTicks
	s.node.mu.Unlock()
	if isDetached {
		return 0, ErrUnavailable
	}
	return s.storeFile(object, priority.GetReserve(ctx), readChunk)
}

// storeFile durably stores the large body of object, whose encoded blocks readChunk returns in order.
// It returns the epoch under which this replica keeps the file while no object refers to it.
func (s *shard) storeFile(object Object, reserve priority.Reserve, readChunk func(encodedOffset, encodedLength int64) ([]byte, error)) (uploadEpoch uint64, err error) {
	n := s.node
	var isFull, isHung bool
	isRunning := n.runUnderLock(func() {
		uploadEpoch, isFull, isHung = s.epoch, n.space.refusesPut(reserve), n.isDiskHung()
		s.transfers[object.id]++
		n.goroutines.Add(1) // Close must not release the directory during the write.
	})
	if !isRunning {
		return 0, ErrUnavailable
	}
	defer n.goroutines.Done()
	defer n.runUnderLock(func() {
		if s.transfers[object.id]--; s.transfers[object.id] == 0 {
			delete(s.transfers, object.id)
		}
	})
	if isFull {
		return 0, ErrDiskFull
	}
	if isHung {
		return 0, ErrUnavailable
	}
	name := getFileName(s.index, uploadEpoch, object.id)
	err = n.bodyDirectory.WriteFile(name, func(file io.Writer) error {
		return forEachChunk(object, func(encodedOffset, encodedLength int64) error {
			if n.ctx.Err() != nil {
				return ErrUnavailable
			}
			chunk, err := readChunk(encodedOffset, encodedLength)
			if err == nil {
				err = disk.VerifyBlocks(object.id, encodedOffset, chunk)
			}
			if err == nil {
				_, err = file.Write(chunk)
			}
			return err
		})
	})
	if errors.Is(err, syscall.ENOSPC) {
		return 0, ErrDiskFull
	}
	if err == nil && !n.runUnderLock(func() { s.addFile(object.id, name, uploadEpoch) }) {
		err = ErrUnavailable
	}
	return uploadEpoch, err
}

func forEachChunk(object Object, visit func(encodedOffset, encodedLength int64) error) error {
	for offset := int64(0); offset < object.Size; offset += transferChunkSize {
		if err := visit(disk.GetEncodedRange(object.Size, offset, transferChunkSize)); err != nil {
			return err
		}
	}
	return nil
}

// bodyAddress is where this node holds a body: in the journal, in a file, or (the zero value) nowhere.
type bodyAddress struct {
	location disk.Location
	fileName string
}

func (s *shard) findBody(object Object) bodyAddress {
	if !object.isInline() {
		return bodyAddress{fileName: s.files[object.id]}
	}
	if current, isLive := s.getLiveObject(object); isLive {
		return bodyAddress{location: current.location}
	}
	return bodyAddress{}
}

// readLocalBlocks returns verified encoded blocks from this node's disk. It marks a damaged body as missing.
func (s *shard) readLocalBlocks(object Object, encodedOffset, encodedLength int64) ([]byte, error) {
	n := s.node
	n.mu.Lock()
	address := s.findBody(object)
	n.mu.Unlock()
	// A snapshot can make a body live before the journal has written it. Reading it then would look like damage.
	if address == (bodyAddress{}) || n.journal.IsQueued(address.location) {
		return nil, ErrBodyUnavailable
	}
	defer n.diskReadCount.Add(-1)
	if n.diskReadCount.Add(1) > maxDiskReadCount {
		return nil, ErrUnavailable
	}
	encoded := make([]byte, encodedLength)
	var err error
	if address.fileName != "" {
		err = n.bodyDirectory.ReadAt(address.fileName, encoded, encodedOffset)
	} else {
		err = n.journal.ReadAt(address.location.Advance(int(encodedOffset)), encoded)
	}
	if err == nil {
		err = disk.VerifyBlocks(object.id, encodedOffset, encoded)
	}
	if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		n.runUnderLock(func() { s.markDamaged(object, address, err) })
	}
	return encoded, err
}

func (s *shard) markDamaged(object Object, address bodyAddress, cause error) {
	current, isLive := s.getLiveObject(object)
	if !isLive || current.Size != object.Size || s.findBody(object) != address {
		return // The body was deleted or moved during the read.
	}
	s.node.corruptBodies.Add(1)
	s.node.logger.Error("a stored body is damaged; fetching it from another replica", "object", object.Name, "error", cause)
	s.setLocation(object, disk.Location{})
}
