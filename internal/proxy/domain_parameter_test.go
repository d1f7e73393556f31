package proxy_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const createPositiveDomain = "CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE seats (price positive, prices positive[])"

func TestDomainParameterFailsAtBind(t *testing.T) {
	assertTranscript(t, createPositiveDomain, `> P - select $1::positive | B - - 0 | S | B - - 0 | E - | S
< ParseComplete ERROR[23514] Ready[I] ERROR[23514] Ready[I]
`)
}

// The outcomes are those of PostgreSQL 18.
func TestParameterIsCheckedOnlyIfItTakesTheDomain(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createPositiveDomain)
		run := func(statement string) error {
			return conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("-1")}, nil, nil, nil).Read().Err
		}
		for _, statement := range []string{"UPDATE seats SET price = $1", "UPDATE seats SET prices[1] = $1", "SELECT array_append(prices, $1) FROM seats"} {
			requireCode(t, "23514", run(statement))
		}
		for _, expression := range []string{
			"price = $1", "price > $1", "price IN ($1, 2)", "price BETWEEN $1 AND 5", "$1 = ANY (prices)", "coalesce(price, $1)", "nullif(price, $1)",
			"price + $1", "price IS DISTINCT FROM $1", "CASE price WHEN $1 THEN 1 END", "ARRAY[price, $1]", "$1 IN (SELECT price FROM seats)",
		} {
			assert.NoError(t, run("SELECT "+expression+" FROM seats"), expression)
		}
	})
}

func TestDeclaredDomainOfParameterIsDescribed(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createPositiveDomain)
		declared := []uint32{uint32(queryInteger(t, conn, "SELECT 'positive'::regtype::int8")), uint32(queryInteger(t, conn, "SELECT 'positive[]'::regtype::int8"))}
		description, err := conn.PgConn().Prepare(t.Context(), "insert", "INSERT INTO seats VALUES ($1, $2)", declared)
		require.NoError(t, err)
		assert.Equal(t, declared, description.ParamOIDs)
		insert := func(prices string) error {
			return conn.PgConn().ExecPrepared(t.Context(), "insert", [][]byte{[]byte("1"), []byte(prices)}, nil, nil).Read().Err
		}
		require.NoError(t, insert("{2}"))
		execute(t, conn, "ALTER TABLE seats ADD note text")
		require.NoError(t, insert("{3}"))
		requireCode(t, "23514", insert("{0}"))
	})
}
