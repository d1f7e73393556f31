package proxy

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOldestLoginGetsTheNextSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, clientMessage := newLoginQueue(1), make(chan struct{})
		var order []string
		var logins sync.WaitGroup
		startLogin := func(name string, input chan struct{}) {
			logins.Go(func() {
				task := queue.startLogin()
				defer task.endLogin()
				if input != nil {
					task.runWithoutSlot(func() { <-input })
				}
				order = append(order, name)
			})
			synctest.Wait()
		}
		startLogin("first", clientMessage)
		holder := queue.startLogin()
		startLogin("second", nil)
		startLogin("third", nil)
		close(clientMessage)
		synctest.Wait()
		require.Empty(t, order, "the only slot is held")
		holder.endLogin()
		logins.Wait()
		require.Equal(t, []string{"first", "second", "third"}, order)
	})
}
