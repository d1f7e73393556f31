package lsm

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/row"
	"spate/internal/objstore"
)

const archivedKeyCount = 8000

// makeArchivedRow returns what the released builds wrote at a commit from 1 to 3, or nil for nothing. It must not change. Commit 1 is
// an ingest. The others are one flush with several pages, a separate filter, wide rows and history blocks.
func makeArchivedRow(number int, commit uint64) []byte {
	paddingBytes := 20
	switch {
	case number%2 == 1 || commit == 2 && number%8 != 0 || commit == 3 && number%14 == 0:
		return nil
	case number%1000 == 0:
		paddingBytes = 10 * number
	}
	return row.AppendBytes(row.AppendInteger(nil, 1, int64(number*number)*int64(commit)), 3, make([]byte, paddingBytes))
}

func openArchivedPartition(t *testing.T, release string) (*harness, *Partition) {
	file, err := os.Open("testdata/" + release + ".json.gz")
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	var objects map[string][]byte
	require.NoError(t, json.NewDecoder(reader).Decode(&objects))
	h, image := newHarness(t, 0).newPeer(1<<24), &Image{}
	for name, data := range objects {
		_, err := objstore.Create(t.Context(), h.objects, name, data)
		require.NoError(t, err)
	}
	require.NoError(t, image.UnmarshalVT(objects["image"]))
	return h, h.open(image)
}

func TestFilesOfReleasedBuildsAreReadAndRewritten(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0", "0.4.0"} { // 0.3.0 writes the same bytes as 0.4.0.
		h, p := openArchivedPartition(t, release)
		requireRows := func() {
			latest := make([][]byte, archivedKeyCount)
			for snapshot := hlc.Timestamp(1); snapshot <= 3; snapshot++ {
				var expected []entry
				for number := range archivedKeyCount {
					if written := makeArchivedRow(number, snapshot); written != nil {
						latest[number] = written
					}
					require.Equal(t, latest[number], h.get(p, &Read{Snapshot: snapshot}, makeKey(1, number)), release)
					if latest[number] != nil {
						expected = append(expected, entry{makeKey(1, number), latest[number]})
					}
				}
				require.Equal(t, expected, h.scan(p, &Read{Snapshot: snapshot}, makeSpan(1, 0, archivedKeyCount), false, 100), release)
			}
		}
		requireRows()
		_, err := h.store.WarmCache(t.Context(), []*Descriptor{p.GetDescriptor()}) // loads the filters
		require.NoError(t, err)
		requireRows()
		h.compactFully(Retention{}, p)
		require.NotZero(t, p.GetDescriptor().Files[0].BlobBytes)
		requireRows()
	}
}
