package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func TestStatementsOnNarrowColumnsReadNoDocument(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const minBlobFileBytes = 500_000
		var blobFiles sync.Map
		reads := s.recordRequests(func(_ *Process, request memstore.Request) bool {
			if _, _, isFile := layout.File.ParseName(request.Name); isFile && len(request.Data) > minBlobFileBytes {
				blobFiles.Store(request.Name, true)
			}
			_, isBlobFile := blobFiles.Load(request.Name)
			return isBlobFile && request.Operation == objstore.OpGetRange
		})
		user := s.openSession("CREATE TABLE documents (id int PRIMARY KEY, title text, body text, view_count int)",
			"INSERT INTO documents SELECT n, 'Title ' || n, n || repeat('x', 50000), 0 FROM generate_series(1, 40) n")
		time.Sleep(10 * time.Second)
		for _, node := range s.ListNodes() {
			node.Engine.Files.SetCacheCapacity(40_000)
		}

		require.Equal(t, "[40]", user.requireRows("SELECT count(*) FROM documents"))
		require.Equal(t, "[Title 7]", user.requireRows("SELECT title FROM documents WHERE id = 7"))
		user.requireSQLState("23505", "INSERT INTO documents VALUES (7), (8)")
		user.requireRows("UPDATE documents SET view_count = view_count + 1 WHERE id = 9")
		user.requireRows("CREATE INDEX ON documents (lower(title))")
		user.requireRows("CREATE INDEX CONCURRENTLY ON documents (title)")
		require.Equal(t, "[9]", user.requireRows("SELECT id FROM documents WHERE lower(title) = 'title 9'"))
		require.Equal(t, "[1]", user.requireRows("SELECT view_count FROM documents WHERE title = 'Title 9'"))
		require.Empty(t, reads.listHits())

		user.requireRows("CREATE INDEX ON documents (left(body, 3))")
		user.requireRows("CREATE INDEX CONCURRENTLY ON documents (title) WHERE length(body) = 50001")
		require.NotEmpty(t, reads.listHits())
		require.Equal(t, "[50002]", user.requireRows("SELECT length(body) + view_count FROM documents WHERE left(body, 3) = '9xx'"))
		require.Equal(t, "[9]", user.requireRows("SELECT count(title) FROM documents WHERE length(body) = 50001"))
	})
}
