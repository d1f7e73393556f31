//go:build !race

package spinlock

const pollCost = 1
