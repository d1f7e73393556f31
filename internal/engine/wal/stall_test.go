package wal

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// startStalledLog returns a log that has been idle, and whose requests get failure for the next minute.
func startStalledLog(t *testing.T, failure error) (*Log, *memstore.Store) {
	store, repairTime := memstore.New(memstore.Options{}), time.Now().Add(2*time.Minute)
	log := NewLog(store.NewClient(func(context.Context, memstore.Request) error {
		if time.Now().Before(repairTime) {
			return failure
		}
		return nil
	}), testNode, hlc.NewClock(time.Now), DefaultSlotInterval)
	go func() { _ = log.Run(t.Context()) }()
	time.Sleep(time.Minute)
	return log, store
}

func TestLogOutlastsRefusals(t *testing.T) {
	for failure, expected := range map[*objstore.ResponseError]error{
		{StatusCode: 499, Code: "ClientDisconnected"}:                               objstore.ErrUnavailable,
		{StatusCode: http.StatusForbidden, Code: "AccessDenied"}:                    objstore.ErrUnavailable,
		{StatusCode: http.StatusNotFound}:                                           objstore.ErrUnavailable,
		{StatusCode: http.StatusBadRequest, Code: "XMinioAdminBucketQuotaExceeded"}: objstore.ErrFull,
	} {
		synctest.Test(t, func(t *testing.T) {
			log, _ := startStalledLog(t, failure)
			stamp := log.Append(text("record"))
			time.Sleep(10 * time.Second)
			require.ErrorIs(t, log.store.CheckHealth(), expected)
			require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: stamp}))
		})
	}
}

func TestBacklogIsCutIntoBoundedSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, store := startStalledLog(t, memstore.ErrInjected)
		log.Append(text("first"))
		time.Sleep(time.Second)
		const recordCount = 7
		payload := text(strings.Repeat("x", maxSlotBytes/3))
		proofSlots, durableSlots := map[hlc.Timestamp]uint64{}, make(chan uint64, recordCount)
		for range recordCount {
			_, proofSlot := log.StartProof()
			stamp := log.Append(payload)
			proofSlots[stamp] = proofSlot
			log.Notify(Barrier{Stamp: stamp}, func(error) { durableSlots <- log.GetDurableSlot() })
		}
		time.Sleep(2 * time.Minute)
		require.Len(t, durableSlots, recordCount)
		var previousClock hlc.Timestamp
		require.NoError(t, Read(t.Context(), store, testNode, 1, UnknownEnd, ReadOptions{}, func(slot *Slot) error {
			require.LessOrEqual(t, len(slot.Records)*len(payload), maxSlotBytes)
			for _, record := range slot.Records {
				require.True(t, previousClock < record.Stamp && record.Stamp < slot.Clock)
				require.GreaterOrEqual(t, slot.Index, proofSlots[record.Stamp])
				require.Greater(t, <-durableSlots, slot.Index, "the record was acknowledged before its slot was durable")
			}
			previousClock = slot.Clock
			return nil
		}))
		require.Empty(t, durableSlots)
	})
}
