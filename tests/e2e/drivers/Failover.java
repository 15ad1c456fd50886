// Writes through JDBC's multi-host settings across changes of primary. Run by test_drivers.py.
// For each number in its input it commits one row, reconnecting as a pool would, and then looks for
// a replica.
import java.sql.*;
import java.util.Scanner;

public class Failover {
  static Connection connect(String url, String type) throws SQLException {
    return DriverManager.getConnection(url + "?targetServerType=" + type, System.getenv("PGUSER"),
                                       System.getenv("PGPASSWORD"));
  }

  static String ask(Connection db, String query) throws SQLException {
    ResultSet row = db.createStatement().executeQuery(query);
    row.next();
    return row.getString(1);
  }

  public static void main(String[] arguments) throws Exception {
    Connection db = connect(arguments[0], "primary");
    for (Scanner input = new Scanner(System.in); input.hasNextInt();) {
      String insert = "INSERT INTO marks VALUES (" + input.nextInt() + ") ON CONFLICT DO NOTHING";
      for (boolean done = false; !done;) {
        try {
          db = db.isClosed() ? connect(arguments[0], "primary") : db;
          db.createStatement().execute(insert);
          done = true;
        } catch (SQLException error) {
          assert error.getSQLState().matches("08...|57P0[13]") : error;
          db.close();
          Thread.sleep(20);
        }
      }
      try (Connection reader = connect(arguments[0], "secondary")) {
        assert ask(reader, "SELECT pg_is_in_recovery()").equals("t");
      }
      System.out.println("written");
    }
  }
}
