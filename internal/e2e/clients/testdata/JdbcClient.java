import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;

public class JdbcClient {
    static void assertEqual(Object expected, Object actual) {
        if (!expected.equals(actual)) throw new AssertionError("expected " + expected + ", got " + actual);
    }

    static List<String> readColumn(ResultSet rows, String column) throws SQLException {
        var values = new ArrayList<String>();
        while (rows.next()) values.add(rows.getString(column));
        return values;
    }

    public static void main(String[] arguments) throws SQLException {
        var conn = DriverManager.getConnection(arguments[0]);
        var schema = conn.getSchema();
        assertEqual(true, arguments[0].endsWith("currentSchema=" + schema));
        conn.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        assertEqual(Connection.TRANSACTION_SERIALIZABLE, conn.getTransactionIsolation());
        var statement = conn.createStatement();
        statement.execute("CREATE TABLE orders (order_id bigserial PRIMARY KEY, seat_id int UNIQUE REFERENCES seats, price numeric(8, 2), paid_at timestamptz, token uuid)");

        conn.setAutoCommit(false);
        var paidAt = OffsetDateTime.parse("2024-01-02T03:04:05.000006Z");
        var token = UUID.randomUUID();
        var insert = conn.prepareStatement("INSERT INTO orders (seat_id, price, paid_at, token) VALUES (?, ?, ?, ?)", Statement.RETURN_GENERATED_KEYS);
        for (int seatId = 1; seatId <= 30; seatId++) {
            insert.setInt(1, seatId);
            insert.setBigDecimal(2, new BigDecimal("12.30"));
            insert.setObject(3, paidAt);
            insert.setObject(4, token);
            insert.addBatch();
        }
        assertEqual(30, Arrays.stream(insert.executeBatch()).sum());
        assertEqual(30, Set.copyOf(readColumn(insert.getGeneratedKeys(), "order_id")).size());
        var savepoint = conn.setSavepoint();
        statement.execute("DELETE FROM orders");
        conn.rollback(savepoint);
        statement.setFetchSize(7);
        assertEqual(30, readColumn(statement.executeQuery("SELECT * FROM orders"), "seat_id").size());
        conn.setAutoCommit(true);

        // The driver prepares a statement at its fifth execution, and again when the table's columns have changed.
        var select = conn.prepareStatement("SELECT * FROM orders WHERE seat_id = ?");
        for (int seatId = 1; seatId <= 30; seatId++) {
            if (seatId == 15) statement.execute("ALTER TABLE orders ADD note text");
            select.setInt(1, seatId);
            var row = select.executeQuery();
            row.next();
            assertEqual(List.of(new BigDecimal("12.30"), paidAt, token), List.of(row.getBigDecimal(3), row.getObject(4, OffsetDateTime.class), row.getObject(5)));
        }
        var columns = select.executeQuery().getMetaData();
        assertEqual(6, columns.getColumnCount());
        assertEqual(true, columns.isAutoIncrement(1));
        assertEqual("orders", columns.getTableName(1));

        var metadata = conn.getMetaData();
        assertEqual(List.of("orders", "seats"), readColumn(metadata.getTables(null, schema, "%", new String[] {"TABLE"}), "TABLE_NAME"));
        assertEqual(List.of("bigserial", "int4", "numeric", "timestamptz", "uuid", "text"), readColumn(metadata.getColumns(null, schema, "orders", "%"), "TYPE_NAME"));
        assertEqual(List.of("order_id"), readColumn(metadata.getPrimaryKeys(null, schema, "orders"), "COLUMN_NAME"));
        assertEqual(List.of("seats"), readColumn(metadata.getImportedKeys(null, schema, "orders"), "PKTABLE_NAME"));
        assertEqual(List.of("order_id", "seat_id"), readColumn(metadata.getIndexInfo(null, schema, "orders", false, true), "COLUMN_NAME"));
        assertEqual(true, conn.isValid(60));
    }
}
