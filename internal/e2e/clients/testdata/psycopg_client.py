import datetime
import decimal
import enum
import os
import uuid

import psycopg
from psycopg.types.enum import EnumInfo, register_enum
from psycopg.types.json import Jsonb

conn = psycopg.connect(os.environ["DATABASE_URL"])

values = (1, 2**40, 1.5, decimal.Decimal("12.30"), "é", b"\x00\xff", True, None, uuid.uuid4(), [1, 2], datetime.date(2024, 2, 29),
          datetime.datetime(2024, 1, 2, 3, 4, 5, 6, datetime.UTC), datetime.timedelta(days=1, seconds=2), datetime.time(1, 2, 3))
for is_binary in (False, True):
    assert conn.execute("SELECT " + ", ".join(["%s"] * len(values)), values, binary=is_binary).fetchone() == values
    assert conn.execute("SELECT %s -> 'a'", [Jsonb({"a": [1]})], binary=is_binary).fetchone() == ([1],)

# psycopg prepares a statement at its sixth execution, and sends DEALLOCATE ALL after a rollback.
for _ in range(2):
    for seat_id in range(1, 31):
        assert conn.execute("SELECT seat_id FROM seats WHERE seat_id = %s", [seat_id]).fetchone() == (seat_id,)
    conn.rollback()

with conn.transaction():
    conn.cursor().executemany("UPDATE seats SET buyer = %s WHERE seat_id = %s", [(1, seat_id) for seat_id in range(1, 31)])
    try:
        with conn.transaction():
            conn.execute("UPDATE seats SET buyer = 2")
            conn.execute("INSERT INTO seats VALUES (1)")
    except psycopg.errors.UniqueViolation as error:
        assert error.diag.constraint_name == "seats_pkey"
assert conn.execute("SELECT sum(buyer) FROM seats").fetchone() == (30,)

with conn.cursor().copy("COPY seats FROM STDIN (FORMAT binary)") as copy:
    copy.set_types(["int4", "int4"])
    for seat_id in range(31, 251):
        copy.write_row((seat_id, None))
with conn.cursor("seat_cursor") as cursor:
    cursor.execute("SELECT seat_id FROM seats WHERE seat_id > %s ORDER BY 1", [5])
    assert [seat_id for seat_id, in cursor] == list(range(6, 251))
with conn.pipeline():
    cursors = [conn.execute("SELECT buyer FROM seats WHERE seat_id = %s", [seat_id]) for seat_id in (1, 250)]
assert [cursor.fetchone() for cursor in cursors] == [(1,), (None,)]

Tier = enum.Enum("Tier", ["floor", "balcony"])
conn.execute("CREATE TYPE tier AS ENUM ('floor', 'balcony')")
register_enum(EnumInfo.fetch(conn, "tier"), conn, Tier)
assert conn.execute("SELECT %s, %s", [Tier.floor, [Tier.balcony]]).fetchone() == (Tier.floor, [Tier.balcony])
conn.commit()
