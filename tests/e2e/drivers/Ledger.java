// What an application does through JDBC. Run by test_drivers.py, with assertions on.
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;

public class Ledger {
  static List<String> column(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }

  static void expect(Object actual, String expected) {
    assert String.valueOf(actual).equals(expected) : actual + " is not " + expected;
  }

  static void writeAndRead(Connection db) throws SQLException {
    OffsetDateTime at = OffsetDateTime.parse("2024-02-29T12:00:00.123456Z");
    PreparedStatement insert =
        db.prepareStatement("INSERT INTO payments (amount, at) VALUES (?, ?)", new String[] {"id"});
    for (int cents = 1; cents <= 100; ++cents) {
      insert.setBigDecimal(1, BigDecimal.valueOf(cents, 2));
      insert.setObject(2, at);
      insert.addBatch();
    }
    insert.executeBatch();
    expect(column(insert.getGeneratedKeys(), "id").get(99), "100");

    // The driver turns to a named statement and binary values after five runs.
    PreparedStatement get = db.prepareStatement("SELECT amount, at FROM payments WHERE id = ?");
    for (int id = 1; id <= 10; ++id) {
      get.setLong(1, id);
      ResultSet row = get.executeQuery();
      row.next();
      expect(row.getBigDecimal(1), BigDecimal.valueOf(id, 2).toString());
      expect(row.getObject(2, OffsetDateTime.class), at.toString());
    }
  }

  static void transact(Connection db) throws SQLException {
    db.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    assert db.getTransactionIsolation() == Connection.TRANSACTION_REPEATABLE_READ;
    db.setAutoCommit(false);
    Statement statement = db.createStatement();
    Savepoint savepoint = db.setSavepoint();
    statement.setQueryTimeout(1);
    try {
      statement.execute("DELETE FROM payments; SELECT pg_sleep(1000)");
      assert false;
    } catch (SQLException error) {
      expect(error.getSQLState(), "57014");
    }
    db.rollback(savepoint);
    statement.setQueryTimeout(0);
    statement.setFetchSize(7);
    expect(column(statement.executeQuery("SELECT id FROM payments"), "id").size(), "100");
    db.commit();
  }

  static void inspect(Connection db) throws SQLException {
    DatabaseMetaData about = db.getMetaData();
    expect(column(about.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME"),
           "[payments, refunds]");
    expect(column(about.getColumns(null, null, "payments", "%"), "TYPE_NAME"),
           "[bigserial, numeric, timestamptz]");
    ResultSetMetaData columns =
        db.createStatement().executeQuery("SELECT id, amount FROM payments").getMetaData();
    expect(List.of(columns.getTableName(1), columns.isAutoIncrement(1), columns.getScale(2)),
           "[payments, true, 2]");
    expect(column(about.getImportedKeys(null, null, "refunds"), "PKTABLE_NAME"), "[payments]");
    expect(column(about.getPrimaryKeys(null, null, "payments"), "COLUMN_NAME"), "[id]");
    expect(column(about.getIndexInfo(null, null, "payments", false, true), "INDEX_NAME"),
           "[payments_pkey]");
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection db = DriverManager.getConnection(arguments[0], System.getenv("PGUSER"),
                                                     System.getenv("PGPASSWORD"))) {
      db.createStatement().execute(
          "CREATE TABLE payments (id bigserial PRIMARY KEY, amount numeric(18,2), at timestamptz);"
          + "CREATE TABLE refunds (payment bigint REFERENCES payments)");
      writeAndRead(db);
      transact(db);
      inspect(db);
    }
  }
}
