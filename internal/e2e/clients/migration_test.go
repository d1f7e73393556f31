package clients

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// generatedMigration is in the style of Prisma: one string, with constraints added after the tables.
const generatedMigration = `
	CREATE TYPE "Role" AS ENUM ('USER', 'ADMIN');
	CREATE TABLE "User" (
		"id" SERIAL NOT NULL, "email" TEXT NOT NULL, "role" "Role" NOT NULL DEFAULT 'USER',
		"createdAt" TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP, CONSTRAINT "User_pkey" PRIMARY KEY ("id"));
	CREATE TABLE "Post" (
		"id" UUID NOT NULL DEFAULT gen_random_uuid(), "price" DECIMAL(65,30), "tags" TEXT[] DEFAULT ARRAY[]::TEXT[],
		"body" JSONB, "authorId" INTEGER NOT NULL, CONSTRAINT "Post_pkey" PRIMARY KEY ("id"));
	CREATE UNIQUE INDEX "User_email_key" ON "User"("email");
	ALTER TABLE "Post" ADD CONSTRAINT "Post_authorId_fkey" FOREIGN KEY ("authorId") REFERENCES "User"("id")
		ON DELETE RESTRICT ON UPDATE CASCADE;
	INSERT INTO "User" ("email") SELECT guest_id || '@example.com' FROM guests;
	INSERT INTO "Post" ("authorId") SELECT "id" FROM "User";
	CREATE TYPE "Role_new" AS ENUM ('USER', 'OWNER');
	ALTER TABLE "User" ALTER COLUMN "role" DROP DEFAULT;
	ALTER TABLE "User" ALTER COLUMN "role" TYPE "Role_new" USING ("role"::text::"Role_new");
	ALTER TYPE "Role" RENAME TO "Role_old";
	ALTER TYPE "Role_new" RENAME TO "Role";
	DROP TYPE "Role_old";
	ALTER TABLE "User" ALTER COLUMN "role" SET DEFAULT 'USER';
	ALTER TABLE "Post" DROP COLUMN "body", ADD COLUMN "published" BOOLEAN NOT NULL DEFAULT false;`

// TestMigrations covers what users of other databases have reported about migration tools.
func TestMigrations(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	createGuests := func(t *testing.T) *schema {
		s := c.createSchema(t)
		execute(t, s.conn, "CREATE TABLE guests (guest_id int PRIMARY KEY); INSERT INTO guests SELECT generate_series(1, 30)")
		s.splitTable(t, "guests", 10, 20)
		return s
	}

	t.Run("a column is added, filled and rolled back", func(t *testing.T) {
		s := createGuests(t)
		for _, sql := range []string{"BEGIN", "ALTER TABLE guests ADD points int", "UPDATE guests SET points = 2", "ALTER TABLE guests ALTER points SET NOT NULL"} {
			execute(t, s.conn, sql)
		}
		require.Equal(t, 60, queryInteger(t, s.conn, "SELECT sum(points) FROM guests"))
		execute(t, s.conn, "ROLLBACK")
		_, err := s.conn.Exec(t.Context(), "SELECT points FROM guests")
		require.Equal(t, "42703", getSQLState(err))
		execute(t, s.conn, "ALTER TABLE guests ADD points int")
		require.Zero(t, queryInteger(t, s.conn, "SELECT count(points) FROM guests"))
	})

	t.Run("a generated script is applied whole or not at all", func(t *testing.T) {
		s := createGuests(t)
		_, err := s.conn.Exec(t.Context(), generatedMigration+`DELETE FROM "User"`)
		require.Equal(t, "23001", getSQLState(err), err)
		execute(t, s.conn, generatedMigration)
		require.Equal(t, 30, queryInteger(t, s.conn, `SELECT count(*) FROM "Post" JOIN "User" u ON u.id = "authorId" WHERE role = 'USER' AND NOT published`))
	})

	t.Run("simultaneous migrators apply each step once", func(t *testing.T) {
		s := createGuests(t)
		steps := []string{"ALTER TABLE guests ADD points int DEFAULT 0", "UPDATE guests SET points = points + 1", "CREATE INDEX by_points ON guests (points)"}
		runClients(t, s.dsn, 4, func(_ int, conn *pgx.Conn) (err error) {
			run := func(sql string) {
				if err == nil {
					_, err = conn.Exec(t.Context(), sql)
				}
			}
			run("SELECT pg_advisory_lock(4711)")
			run("CREATE TABLE IF NOT EXISTS applied_steps (step_id serial PRIMARY KEY)")
			var appliedCount int
			if err == nil {
				err = conn.QueryRow(t.Context(), "SELECT count(*) FROM applied_steps").Scan(&appliedCount)
			}
			for _, sql := range steps[appliedCount:] {
				run(sql)
				run("INSERT INTO applied_steps DEFAULT VALUES")
			}
			run("SELECT pg_advisory_unlock(4711)")
			return err
		})
		require.Equal(t, len(steps), queryInteger(t, s.conn, "SELECT count(*) FROM applied_steps"))
		require.Equal(t, 30, queryInteger(t, s.conn, "SELECT sum(points) FROM guests"))
	})
}
