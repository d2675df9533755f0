import java.sql.DriverManager;

/** Prints the result of `SELECT 1` at the JDBC URL that is its argument. */
final class SelectOne {
  public static void main(String[] arguments) throws Exception {
    try (var connection = DriverManager.getConnection(arguments[0])) {
      var rows = connection.createStatement().executeQuery("SELECT 1");
      rows.next();
      System.out.println(rows.getInt(1));
    }
  }
}
