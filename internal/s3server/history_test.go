package s3server_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
)

// registerInput is one operation on one object. The object's state is its ETag, or "" if it is absent.
type registerInput struct {
	name      string
	isWrite   bool
	etag      string // The state that a write sets.
	condition objstore.Condition
}

type registerOutput struct {
	etag                 string // The state that a read saw.
	isRefused, isUnknown bool
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, rawInput, rawOutput any) (bool, any) {
		input, output := rawInput.(registerInput), rawOutput.(registerOutput)
		if !input.isWrite {
			return output.etag == state, state
		}
		// A write with an unknown outcome never returns, so the checker may place it after everything else.
		if (input.condition.IfAbsent && state != "") || (input.condition.IfMatch != "" && input.condition.IfMatch != state) {
			return output.isRefused || output.isUnknown, state
		}
		return !output.isRefused, input.etag
	},
}

func computeETag(data []byte) string {
	digest := sha256.Sum256(data)
	return fmt.Sprintf(`"%x"`, digest[:16])
}

func generateData(random *rand.Rand, size int) []byte {
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data[:size]
}

// history runs concurrent clients and records what they send and receive.
type history struct {
	t       *testing.T
	start   time.Time
	stop    context.CancelFunc
	clients sync.WaitGroup

	mu                          sync.Mutex
	operations                  map[string][]porcupine.Operation
	definiteCount, unknownCount int
}

const (
	// Clients move to new names each generation, which bounds the unknown outcomes that the checker
	// must consider together. They keep reading old names.
	generationDuration = 200 * time.Millisecond
	namesPerGeneration = 4
)

// startHistory starts two clients per store. A store must make one attempt per call.
func startHistory(t *testing.T, seed uint64, stores ...objstore.Store) *history {
	ctx, cancel := context.WithCancel(t.Context())
	h := &history{t: t, start: time.Now(), stop: cancel, operations: map[string][]porcupine.Operation{}}
	for i, store := range slices.Concat(stores, stores) {
		h.clients.Go(func() {
			random, lastETags := rand.New(rand.NewPCG(seed, uint64(i))), map[string]string{}
			for ctx.Err() == nil {
				if !h.runRandomOperation(store, random, lastETags) {
					time.Sleep(30 * time.Millisecond)
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	t.Cleanup(func() { cancel(); h.clients.Wait() })
	return h
}

func (h *history) getTime() int64 { return int64(time.Since(h.start)) }

func (h *history) record(callTime int64, input registerInput, output registerOutput) {
	operation := porcupine.Operation{Input: input, Output: output, Call: callTime, Return: h.getTime()}
	h.mu.Lock()
	defer h.mu.Unlock()
	if output.isUnknown {
		operation.Return = math.MaxInt64
		h.unknownCount++
	} else {
		h.definiteCount++
	}
	h.operations[input.name] = append(h.operations[input.name], operation)
}

func (h *history) runRandomOperation(store objstore.Store, random *rand.Rand, lastETags map[string]string) (isDefinite bool) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	generation := int(time.Since(h.start) / generationDuration)
	choice := random.IntN(100)
	if choice < 10 {
		generation = random.IntN(generation + 1)
	}
	prefix := fmt.Sprintf("%d/", generation)
	name := fmt.Sprint(prefix, random.IntN(namesPerGeneration))
	switch {
	case choice < 40:
		etag, err := h.readObject(ctx, store, name)
		lastETags[name] = etag
		return err == nil
	case choice < 45:
		return h.listObjects(ctx, store, prefix)
	}

	input := registerInput{name: name, isWrite: true}
	var err error
	callTime := h.getTime()
	if choice < 55 {
		err = store.Delete(ctx, []string{name})
	} else {
		size := 16 + random.IntN(10_000)
		if random.IntN(40) == 0 {
			size += 256 << 10
		}
		data := generateData(random, size)
		input.etag = computeETag(data)
		if choice < 90 {
			input.condition = objstore.Condition{IfAbsent: lastETags[name] == "", IfMatch: lastETags[name]}
		}
		if _, err = store.Put(ctx, name, data, input.condition); err == nil {
			lastETags[name] = input.etag
		}
	}
	isRefused := errors.Is(err, objstore.ErrPreconditionFailed)
	h.record(callTime, input, registerOutput{isRefused: isRefused, isUnknown: err != nil && !isRefused})
	return err == nil || isRefused
}

func (h *history) readObject(ctx context.Context, store objstore.Store, name string) (string, error) {
	callTime := h.getTime()
	data, etag, err := store.Get(ctx, name)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return "", err
	}
	if err == nil && computeETag(data) != etag {
		h.t.Errorf("the body of %s does not match its ETag %s", name, etag)
	}
	h.record(callTime, registerInput{name: name}, registerOutput{etag: etag})
	return etag, nil
}

// listObjects records a listing as one read of each name under prefix.
func (h *history) listObjects(ctx context.Context, store objstore.Store, prefix string) (isDefinite bool) {
	callTime := h.getTime()
	objects, err := store.List(ctx, prefix)
	if err != nil {
		return false
	}
	etags := map[string]string{}
	for _, object := range objects {
		etags[object.Name] = object.ETag
	}
	for i := range namesPerGeneration {
		name := fmt.Sprint(prefix, i)
		h.record(callTime, registerInput{name: name}, registerOutput{etag: etags[name]})
	}
	return true
}

// finish stops the clients, reads every object, and returns the names whose history is not linearizable.
func (h *history) finish(store objstore.Store) (violations []string) {
	h.stop()
	h.clients.Wait()
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	for _, name := range slices.Collect(maps.Keys(h.operations)) {
		_, err := h.readObject(ctx, objstore.NewReliable(store), name)
		require.NoError(h.t, err, "final read of %s", name)
	}
	for name, operations := range h.operations {
		verdict := porcupine.CheckOperationsTimeout(registerModel, operations, time.Minute)
		require.NotEqual(h.t, porcupine.Unknown, verdict, "the checker timed out on %s", name)
		if verdict == porcupine.Illegal {
			violations = append(violations, name)
		}
	}
	h.t.Logf("%d definite and %d unknown operations on %d objects; %d objects are not linearizable",
		h.definiteCount, h.unknownCount, len(h.operations), len(violations))
	return violations
}
