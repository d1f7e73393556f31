// Package clients tests Spate as applications use it: through real drivers and tools, on a cluster of real
// processes whose tables are split across nodes. The tests that need more than Go have the build tag faults.
package clients
