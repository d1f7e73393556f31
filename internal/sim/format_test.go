package sim

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/recovery"
	"spate/internal/engine/wal"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

var storeArchivePath = flag.String("write-store", "", "file that TestWriteStoreArchive creates, such as testdata/stores/2.json.gz")

// storeArchive is the storage of a cluster whose processes were all killed, and a backup of it. It is never
// rewritten: every later build must open it.
type storeArchive struct {
	Objects, Backup map[string][]byte
	// Results holds the rows of each query.
	Results map[string]string
}

const archiveSchema = `
	CREATE SCHEMA sales;
	CREATE TYPE tier AS ENUM ('floor', 'balcony');
	CREATE SEQUENCE sales.receipts START 1000 INCREMENT 10;
	CREATE TABLE shows (show_id int PRIMARY KEY, title text NOT NULL UNIQUE, remaining bigint CHECK (remaining >= 0), dropped text);
	CREATE TABLE seats (
		show_id int REFERENCES shows ON DELETE CASCADE, seat int, tier tier NOT NULL DEFAULT 'floor', holder text,
		label text GENERATED ALWAYS AS ('seat ' || seat::text) STORED, PRIMARY KEY (show_id, seat));
	CREATE INDEX free_seats ON seats (show_id, tier, seat DESC) INCLUDE (label) WHERE holder IS NULL;
	CREATE INDEX holders ON seats (lower(holder));
	CREATE TABLE sales.documents (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, body text);
	CREATE TABLE samples (
		flag bool, small smallint, price numeric(10, 2), ratio float8, code varchar(8), data bytea, id uuid, day date,
		moment timestamptz, span interval, document jsonb, numbers int[]);
	CREATE INDEX ON samples (price, ratio, id, moment, day, data, flag, code);
	CREATE TABLE temporary_rows (id int PRIMARY KEY);
	CREATE VIEW availability AS SELECT show_id, count(*) AS free FROM seats WHERE holder IS NULL GROUP BY show_id;
	CREATE FUNCTION hold(target int, number int, name text) RETURNS bigint LANGUAGE plpgsql AS $$
	BEGIN
		UPDATE seats SET holder = name WHERE show_id = target AND seat = number;
		UPDATE shows SET remaining = remaining - 1 WHERE show_id = target;
		RETURN (SELECT remaining FROM shows WHERE show_id = target);
	END $$`

const archiveRows = `
	INSERT INTO shows SELECT n, 'show ' || n, 300, 'x' FROM generate_series(1, 4) n;
	INSERT INTO seats (show_id, seat, tier) SELECT s, n, CASE WHEN n > 200 THEN 'balcony' ELSE 'floor' END::tier
		FROM generate_series(1, 4) s, generate_series(1, 300) n;
	INSERT INTO samples VALUES (true, -7, -12.50, 0.25, 'äb', '\x00ff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2024-02-29',
		'2024-02-29 12:00:00.5+02', '1 month 2 days 3 hours', '{"a": [1, null]}', '{1,NULL,3}');
	INSERT INTO samples DEFAULT VALUES;
	INSERT INTO temporary_rows VALUES (1);
	INSERT INTO sales.documents (body) VALUES ('first');
	SELECT nextval('sales.receipts')`

const archiveRolesAndTriggers = `
	CREATE ROLE staff;
	CREATE USER clerk PASSWORD 'simulated' IN ROLE staff;
	ALTER ROLE clerk SET statement_timeout = '5s';
	GRANT SELECT ON shows TO staff;
	ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk;
	CREATE TABLE notes (id int PRIMARY KEY, body text, body_length int);
	CREATE FUNCTION measure_note() RETURNS trigger LANGUAGE plpgsql AS $$
	BEGIN NEW.body_length := length(NEW.body); RETURN NEW; END $$;
	CREATE TRIGGER measure BEFORE INSERT OR UPDATE OF body ON notes FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION measure_note();
	INSERT INTO notes VALUES (1, 'first');
	ALTER TABLE notes OWNER TO clerk`

// archiveCaseMapping stores results of case mapping and character classes for text outside ASCII.
const archiveCaseMapping = `
	CREATE TABLE artists (
		id int PRIMARY KEY, name text, code text CHECK (code = lower(code)), sort_name text GENERATED ALWAYS AS (upper(name)) STORED);
	CREATE UNIQUE INDEX artists_lower ON artists (lower(name));
	CREATE INDEX artists_initcap ON artists (initcap(name));
	CREATE INDEX artists_sort_name ON artists (sort_name);
	CREATE INDEX artists_accented ON artists (id) WHERE name ILIKE 'é%';
	CREATE INDEX artists_alphabetic ON artists (id) WHERE name ~ '^[[:alpha:]]+$';
	INSERT INTO artists (id, name) VALUES (1, 'ÉDITH'), (2, 'Björk'), (3, 'élodie'), (4, 'Prince'), (5, 'ЗЕМФИРА'), (6, 'U2');
	CREATE TABLE cities (id int PRIMARY KEY, name text);
	CREATE INDEX cities_lower ON cities (lower(name));
	INSERT INTO cities VALUES (1, 'ÖREBRO'), (2, 'örebro'), (3, 'Oslo');
	CREATE TABLE members (id int PRIMARY KEY, email text, visit_count int DEFAULT 0);
	CREATE UNIQUE INDEX members_email ON members (lower(email));
	INSERT INTO members (id, email) VALUES (1, 'ÉMILE@x.fr'), (2, 'émile@x.fr'), (3, 'ZOË@x.fr'), (4, 'Ada@x.fr') ON CONFLICT DO NOTHING;
	CREATE TABLE tags (id int PRIMARY KEY, name text, folded text GENERATED ALWAYS AS (lower(name)) STORED UNIQUE);
	INSERT INTO tags (id, name) VALUES (1, 'ÉTÉ'), (2, 'été'), (3, 'NOËL') ON CONFLICT DO NOTHING;
	UPDATE artists SET code = lower('ÉP') WHERE id = 1`

// archiveColocatedEntries has indexes whose entries, or whose NULL entries, are in the shard of their row.
const archiveColocatedEntries = `
	CREATE TABLE carts (id bigserial PRIMARY KEY);
	CREATE TABLE tickets (id bigserial PRIMARY KEY, cart_id bigint REFERENCES carts, status text, expires_at timestamptz);
	CREATE INDEX ON tickets (cart_id);
	CREATE INDEX ON tickets (status);
	CREATE INDEX ON tickets (expires_at);
	INSERT INTO carts SELECT generate_series(60000, 90000, 1000);
	INSERT INTO tickets SELECT n, CASE WHEN n % 2 = 0 THEN n - n % 1000 END, 'status ' || n % 40, to_timestamp(n % 97) FROM generate_series(60000, 90000, 101) n`

// archiveQueries read every table and index. They change nothing but sequences.
var archiveQueries = []string{
	"SELECT * FROM shows ORDER BY show_id",
	"SELECT show_id FROM shows WHERE title = 'show 3'",
	"SELECT count(*), md5(string_agg(concat_ws(',', show_id, seat, tier, holder, label), ';' ORDER BY show_id, seat)) FROM seats",
	"SELECT seat, label FROM seats WHERE show_id = 2 AND tier = 'balcony' AND holder IS NULL ORDER BY seat DESC LIMIT 3",
	"SELECT show_id, seat FROM seats WHERE lower(holder) = 'ada' ORDER BY 1, 2",
	"SELECT * FROM samples ORDER BY price",
	"SELECT small FROM samples WHERE price = -12.5 AND ratio = 0.25 AND id = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11' " +
		"AND moment = '2024-02-29 10:00:00.5Z' AND day = '2024-02-29' AND data = '\\x00ff' AND flag AND code = 'äb'",
	"SELECT count(*), md5(string_agg(md5(body), '' ORDER BY id)) FROM sales.documents",
	"SELECT * FROM availability ORDER BY show_id",
	"SELECT nextval('sales.receipts') > 1000",
	"BEGIN; SELECT hold(1, 100, 'Grace'); ROLLBACK",
	"BEGIN; INSERT INTO sales.documents (body) VALUES ('next') RETURNING id > 1; ROLLBACK",
	"BEGIN; DELETE FROM shows WHERE show_id = 1; SELECT count(*) FROM seats; ROLLBACK",
	"SELECT rolname, rolcanlogin, rolconfig, pg_has_role(rolname, 'staff', 'member') FROM pg_roles WHERE rolname IN ('clerk', 'staff') ORDER BY 1",
	"SELECT has_table_privilege('clerk', name, 'select') FROM unnest(ARRAY['shows', 'seats', 'artists', 'notes']) name",
	"BEGIN; SET LOCAL ROLE clerk; INSERT INTO notes VALUES (2, 'second'); SELECT * FROM notes ORDER BY id; ROLLBACK",
	"SELECT id, name, code FROM artists ORDER BY id",
	"SELECT * FROM cities ORDER BY id",
	"SELECT * FROM members ORDER BY id",
	"SELECT id, name FROM tags ORDER BY id",
	"SELECT id FROM artists WHERE lower(name) = lower('ÉDITH')",
	"SELECT id FROM members WHERE lower(email) = lower('ZOË@x.fr')",
	"SELECT id FROM tickets WHERE status = 'status 7' ORDER BY id",
	"SELECT id FROM tickets WHERE expires_at = to_timestamp(5) ORDER BY id",
	"SELECT id FROM tickets WHERE cart_id = 80000 ORDER BY id",
	"SELECT count(*) FROM tickets WHERE cart_id IS NULL",
}

func queryText(client *sqlClient, query string) string {
	var text strings.Builder
	for _, result := range client.mustRunScript(query) {
		for _, values := range result.Rows {
			fmt.Fprintf(&text, "%s\n", bytes.Join(values, []byte("|")))
		}
	}
	return text.String()
}

func startSQLClient(t *testing.T, c *Cluster) *sqlClient {
	c.StartProxy()
	return newSQLClient(t, c, rand.New(rand.NewPCG(1, 1)))
}

// moveShow gives the partition that starts at a show to another node than its owner and that of show 1.
func moveShow(t *testing.T, c *Cluster, show int64) {
	locate := func(show int64) *cluster.Range {
		return c.State.GetView().FindRange(keys.AppendInteger(keys.AppendGroup(nil, keys.FirstUserID), show))
	}
	for _, node := range c.ListNodes() {
		if node.ID != locate(show).Owner && node.ID != locate(1).Owner {
			require.NoError(t, c.Admin.MovePartition(t.Context(), locate(show).Id, node.ID))
			return
		}
	}
}

func TestWriteStoreArchive(t *testing.T) {
	if *storeArchivePath == "" {
		t.Skip("-write-store is not set")
	}
	archive := storeArchive{Results: map[string]string{}}
	Run(t, Options{Seed: 1, NodeCount: 3, LogRetention: time.Minute}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		for _, script := range []string{
			archiveSchema, "SELECT spate_split('shows', n::text) FROM generate_series(1, 400) n", archiveRows,
			"ALTER TABLE shows DROP COLUMN dropped, ADD COLUMN venue text DEFAULT 'arena'; DROP TABLE temporary_rows",
			archiveRolesAndTriggers, archiveCaseMapping, archiveColocatedEntries,
		} {
			client.mustRunScript(script)
		}
		for version := range 40 { // versions of one row, for a history block
			client.mustRunScript(fmt.Sprintf("UPDATE sales.documents SET body = repeat('%d', 1000); SELECT hold(2, %d, 'Ada')", version, version+1))
		}
		c.ListNodes()[0].Process.Kill(false) // for seals and a final checkpoint
		time.Sleep(4 * time.Second)

		// What follows exists only in the logs.
		c.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if _, _, isCheckpoint := layout.Checkpoint.ParseName(request.Name); isCheckpoint && request.Operation == objstore.OpPut {
				return errors.New("checkpoints are blocked")
			}
			return nil
		})
		moveShow(t, c, 3)
		client.mustRunScript("SELECT hold(1, 1, 'ADA'), hold(3, 1, 'Alan'); DELETE FROM seats WHERE show_id = 4 AND seat > 250")
		client.mustRunScript("UPDATE shows SET remaining = remaining - 50 WHERE show_id = 4")
		client.mustRunScript("INSERT INTO sales.documents (body) SELECT repeat(n::text, 200000) FROM generate_series(10, 21) n")
		for range 3 { // the owner of show 1 leases a read copy of show 3
			client.mustRunScript("SELECT title FROM shows WHERE show_id = 1;" + strings.Repeat("SELECT title FROM shows WHERE show_id = 3;", 20))
		}
		for _, query := range archiveQueries {
			archive.Results[query] = queryText(client, query)
			t.Logf("%s\n%s", query, archive.Results[query])
		}
		backupStore := memstore.New(memstore.Options{})
		_, err := newBackupClient(c, backupStore).Create(t.Context())
		require.NoError(t, err)
		for _, process := range c.ListControllers() {
			process.Kill(false)
		}
		c.KillNodes()
		time.Sleep(time.Second)
		archive.Objects, archive.Backup = objstoretest.ReadObjects(t, c.Store), objstoretest.ReadObjects(t, backupStore)
	})
	requireFormats(t, archive.Objects, requiredFormats+" COPY_HOLDERS witnesses")
	writeArchive(t, *storeArchivePath, archive)
}

// requiredFormats are in every archive.
const requiredFormats = "snapshot file SERVING RECOVERED COMMIT PREPARE OUTCOME RESHAPE ACQUIRE ingest"

// requireFormats decodes the cluster state, and each node's checkpoint and the log after it.
func requireFormats(t *testing.T, objects map[string][]byte, formats string) {
	store := memstore.New(memstore.Options{})
	putObjects(t, store, objects)
	view, err := cluster.NewClient(store, nil).Refresh(t.Context())
	require.NoError(t, err)
	found := map[string]bool{"witnesses": view.Witnesses != nil}
	for name := range objects {
		found["snapshot"] = found["snapshot"] || strings.HasPrefix(name, "cluster/snapshot/")
	}
	for _, node := range view.Nodes {
		found[node.State.String()] = true
		files, err := recovery.ListFiles(t.Context(), store, node, recovery.ListHeldRanges(view)[node.Id])
		require.NoError(t, err)
		for _, file := range files {
			found["file"] = true
			require.NotEmpty(t, objects[layout.FileName(file.Node, file.Sequence)])
		}
		if !node.IsLive() {
			continue
		}
		require.NoError(t, wal.Read(t.Context(), store, node.Id, node.Checkpoint.GetReplaySlot(), wal.UnknownEnd, wal.ReadOptions{IsLegacy: !node.HasRing}, func(slot *wal.Slot) error {
			for _, entry := range slot.Records {
				record := &nodestate.Record{}
				require.NoError(t, record.UnmarshalVT(entry.Payload))
				found[record.Kind.String()], found["ingest"] = true, found["ingest"] || len(record.Ingests) > 0
			}
			return nil
		}))
	}
	for _, expected := range strings.Fields(formats) {
		require.True(t, found[expected], "the store has no %s", expected)
	}
}

func readArchive(t *testing.T, path string) storeArchive {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	var archive storeArchive
	require.NoError(t, json.NewDecoder(reader).Decode(&archive))
	return archive
}

func TestStoresOfEarlierBuildsOpen(t *testing.T) {
	markParallel(t)
	paths, err := filepath.Glob("testdata/stores/*.json.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		archive := readArchive(t, path)
		requireResults := func(t *testing.T, client *sqlClient) {
			for query, expected := range archive.Results {
				require.Equal(t, expected, queryText(client, query), query)
			}
		}
		t.Run(filepath.Base(path)+"/store", func(t *testing.T) {
			requireFormats(t, archive.Objects, requiredFormats)
			Run(t, Options{Seed: 2, NodeCount: 2, Objects: archive.Objects}, func(t *testing.T, c *Cluster) {
				client := startSQLClient(t, c)
				requireResults(t, client)
				time.Sleep(30 * time.Second) // for this build's checkpoints and collector
				c.KillNodes()
				requireResults(t, client)
			})
		})
		t.Run(filepath.Base(path)+"/backup", func(t *testing.T) {
			Run(t, Options{Seed: 3, NodeCount: 2}, func(t *testing.T, c *Cluster) {
				backupStore := memstore.New(memstore.Options{})
				putObjects(t, backupStore, archive.Backup)
				_, err := newBackupClient(c, backupStore).Restore(t.Context())
				require.NoError(t, err)
				requireResults(t, startSQLClient(t, c))
			})
		})
	}
}

func TestNewerClusterStateIsRefused(t *testing.T) {
	store := memstore.New(memstore.Options{})
	require.NoError(t, cluster.Initialize(t.Context(), store))
	root := objstoretest.ReadObjects(t, store)[cluster.RootName]
	root = binary.LittleEndian.AppendUint32(bytes.Clone(root[:len(root)-8]), layout.FormatVersion+1)
	root = binary.LittleEndian.AppendUint32(root, crc32.Checksum(append([]byte(cluster.RootName), root...), crc32.MakeTable(crc32.Castagnoli)))
	putObjects(t, store, map[string][]byte{cluster.RootName: root})
	_, err := cluster.NewClient(store, nil).Refresh(t.Context())
	require.ErrorContains(t, err, "upgrade Spate")
}
