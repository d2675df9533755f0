import java.sql.DriverManager;
import java.sql.SQLException;

/** Polls `phase` at the JDBC URL that is its argument until it has a row, and prints the error count. */
final class LeaveGateway {
  public static void main(String[] arguments) throws Exception {
    for (int errorCount = 0; ; errorCount++) {
      try (var connection = DriverManager.getConnection(arguments[0])) {
        while (!connection.createStatement().executeQuery("SELECT * FROM phase").next()) {
          Thread.sleep(50);
        }
        System.out.println(errorCount);
        return;
      } catch (SQLException error) {
        if (!error.getSQLState().startsWith("08")) {
          throw error;
        }
      }
    }
  }
}
