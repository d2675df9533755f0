import com.zaxxer.hikari.HikariDataSource;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.util.PGobject;

/**
 * pgJDBC and HikariCP, with default settings. The driver names a statement at its fifth execution
 * and then switches to binary results, so tests repeat their statements past that point.
 */
final class JdbcTest {
  static final int REPEAT_COUNT = 8;
  static final String ENDLESS_QUERY =
      "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT %s FROM r";

  final Database database = new Database();
  final Connection connection = DriverManager.getConnection(database.url);

  JdbcTest() throws Exception {
    execute("CREATE TABLE items (id serial PRIMARY KEY, n integer UNIQUE)");
  }

  /** Runs each method whose name starts with `test` on a new database. */
  public static void main(String[] arguments) throws Exception {
    int failureCount = 0;
    for (var method : JdbcTest.class.getDeclaredMethods()) {
      if (method.getName().startsWith("test")) {
        var test = new JdbcTest();
        try (test.connection) {
          method.invoke(test);
          System.out.println("ok " + method.getName());
        } catch (ReflectiveOperationException error) {
          error.getCause().printStackTrace();
          failureCount++;
        }
      }
    }
    System.exit(failureCount);
  }

  void testRetryAfterAnOutdatedLiteralRepeatsNoCommit() throws Exception {
    var sql = "BEGIN; INSERT INTO items DEFAULT VALUES; COMMIT; SELECT 'now'::timestamptz";
    try (var script = connection.prepareStatement(sql);
        var query = connection.prepareStatement("SELECT count(*), 'now'::timestamptz FROM items")) {
      for (int callCount = 1; callCount <= REPEAT_COUNT; callCount++) {
        try {
          script.execute();
        } catch (SQLException error) {
          assertEquals("0A000", error.getSQLState());
        }
      }
      for (int index = 0; index < REPEAT_COUNT; index++) {
        var rows = query.executeQuery();
        rows.next();
        assertEquals(REPEAT_COUNT, rows.getInt(1));
      }
    }
  }

  void testValuesRoundTripThroughAHandoffAndAWake() throws Exception {
    execute("""
        CREATE TABLE kinds (a bigint, b double precision, c numeric(10, 2), d text, e boolean,
          f timestamp, g timestamptz, h date, i time, j uuid, k timestamp, l timestamptz, m bytea)
        """);
    var instant = Timestamp.valueOf("2024-05-06 01:08:09.123456");
    Object[] values = {
      Long.MIN_VALUE, 0.1, new BigDecimal("12345.67"), "007", true,
      LocalDateTime.parse("2024-05-06T07:08:09.5"), OffsetDateTime.parse("2024-05-06T07:08:09Z"),
      LocalDate.parse("1999-12-31"), LocalTime.parse("23:59:59.25"), UUID.randomUUID(),
      instant, instant, new byte[] {0, -1},
    };
    var placeholders = String.join(", ", Collections.nCopies(values.length, "?"));
    for (int count = 0; count < REPEAT_COUNT; count++) {
      prepare(connection, "INSERT INTO kinds VALUES (" + placeholders + ")", values).execute();
      database.moveWriter();
    }
    connection.close();
    database.stopWriter();
    try (var reader = DriverManager.getConnection(database.url)) {
      var query = prepare(reader, "SELECT * FROM kinds WHERE l = ? LIMIT 1 OFFSET ?", instant);
      for (int offset = 0; offset < REPEAT_COUNT; offset++) {
        query.setInt(2, offset);
        var row = query.executeQuery();
        assertEquals(true, row.next());
        for (int index = 0; index < values.length; index++) {
          var expected = values[index];
          assertEquals(expected, expected instanceof byte[]
              ? row.getBytes(index + 1) : row.getObject(index + 1, expected.getClass()));
        }
      }
    }
  }

  void testJsonNullsAndArraysAreBound() throws Exception {
    execute("CREATE TABLE documents (body jsonb, n integer)");
    var insert = connection.prepareStatement("INSERT INTO documents VALUES (?, ?)");
    insert.setObject(1, "{\"a\": 1}", Types.OTHER);
    insert.setNull(2, Types.INTEGER);
    insert.execute();
    execute("INSERT INTO documents VALUES ('2', 2)");
    var array = connection.createArrayOf("int8", new Long[] {2L, 3L});
    var query = "SELECT body FROM documents WHERE n IS NULL OR n = ANY(?)";
    assertEquals(List.of("{\"a\": 1}", "2"), listValues(prepare(connection, query, array)));
  }

  void testJsonbTypeIsLookedUpByOid() throws Exception {
    var row = prepare(connection, "SELECT '[1]'::jsonb").executeQuery();
    row.next();
    assertEquals("jsonb", ((PGobject) row.getObject(1)).getType());
  }

  void testJsonbTypeIsLookedUpByName() throws Exception {
    var document = new PGobject();
    document.setType("jsonb");
    document.setValue("[1]");
    assertEquals(List.of("[1]"), listValues(prepare(connection, "SELECT ?", document)));
  }

  void testBatchReturnsKeysAndIsAtomic() throws Exception {
    var sql = "INSERT INTO items (n) VALUES (?)";
    var insert = connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS);
    addBatch(insert, 10, 20, 30);
    assertEquals(new int[] {1, 1, 1}, insert.executeBatch());
    assertEquals(List.of("1", "2", "3"), listValues(insert.getGeneratedKeys(), "id"));
    database.moveWriter();
    addBatch(insert, 40, 10);
    assertFails("23505", insert::executeBatch);
    assertEquals(List.of("10", "20", "30"), listItems());
  }

  void testSavepointRecoversAFailedTransaction() throws Exception {
    connection.setAutoCommit(false);
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    execute("INSERT INTO items (n) VALUES (1)");
    var savepoint = connection.setSavepoint();
    assertFails("23505", () -> execute("INSERT INTO items (n) VALUES (2), (1)"));
    assertFails("25P02", this::listItems);
    connection.rollback(savepoint);
    connection.releaseSavepoint(savepoint);
    connection.commit();
    database.moveWriter();
    assertEquals(Connection.TRANSACTION_REPEATABLE_READ, connection.getTransactionIsolation());
    connection.setReadOnly(true);
    assertEquals(List.of("1"), listItems());
    assertFails("25006", () -> execute("DELETE FROM items"));
  }

  void testFetchSizeStreamsAnEndlessResult() throws Exception {
    connection.setAutoCommit(false);
    var query = connection.prepareStatement(ENDLESS_QUERY.formatted("n"));
    query.setFetchSize(100);
    try (var rows = query.executeQuery()) {
      for (int expected = 1; expected <= 1000; expected++) {
        rows.next();
        assertEquals(expected, rows.getInt(1));
      }
    }
    connection.commit();
    database.moveWriter();
    connection.setAutoCommit(true);
    query.setMaxRows(2);
    assertEquals(List.of("1", "2"), listValues(query));
  }

  void testQueryTimeoutCancels() throws Exception {
    database.moveWriter();
    var query = connection.prepareStatement(ENDLESS_QUERY.formatted("count(*)"));
    query.setQueryTimeout(1);
    assertFails("57014", query::execute);
    assertEquals(true, connection.isValid(10));
  }

  void testStatementIsPreparedAgainAfterDdl() throws Exception {
    var query = connection.prepareStatement("SELECT * FROM items");
    for (int count = 0; count < REPEAT_COUNT; count++) {
      assertEquals(2, query.executeQuery().getMetaData().getColumnCount());
    }
    execute("ALTER TABLE items ADD COLUMN label text");
    database.moveWriter();
    assertEquals(3, query.executeQuery().getMetaData().getColumnCount());
  }

  void testCopyRoundTrips() throws Exception {
    var copy = connection.unwrap(PGConnection.class).getCopyAPI();
    var data = "1\t10\n2\t\\N\n";
    assertEquals(2L, copy.copyIn("COPY items FROM STDIN", new StringReader(data)));
    var output = new StringWriter();
    copy.copyOut("COPY items TO STDOUT", output);
    assertEquals(data, output.toString());
  }

  void testResultMetadataNamesTypes() throws Exception {
    var metadata = connection.prepareStatement("SELECT id, n > 0 AS f FROM items").getMetaData();
    assertEquals(Types.INTEGER, metadata.getColumnType(1));
    assertEquals("bool", metadata.getColumnTypeName(2));
    assertEquals("public", connection.getSchema());
  }

  void testDatabaseMetadataListsTablesAndColumns() throws Exception {
    var tables = connection.getMetaData().getTables(null, "public", "%", new String[] {"TABLE"});
    assertEquals(List.of("items"), listValues(tables, "TABLE_NAME"));
    var columns = connection.getMetaData().getColumns(null, "public", "items", "%");
    assertEquals(List.of("id", "n"), listValues(columns, "COLUMN_NAME"));
  }

  void testDatabaseMetadataListsKeysAndIndexes() throws Exception {
    execute("CREATE TABLE parts (a int, b int REFERENCES items ON DELETE CASCADE, PRIMARY KEY (b, a))");
    execute("CREATE INDEX by_a ON parts (a DESC)");
    var metadata = connection.getMetaData();
    assertEquals(List.of("b", "a"), listValues(metadata.getPrimaryKeys(null, "public", "parts"), "COLUMN_NAME"));
    assertEquals(List.of("id"), listValues(metadata.getImportedKeys(null, "public", "parts"), "PKCOLUMN_NAME"));
    assertEquals(List.of("0"), listValues(metadata.getExportedKeys(null, null, "items"), "DELETE_RULE"));
    Callable<ResultSet> listIndexes = () -> metadata.getIndexInfo(null, "public", "parts", false, true);
    assertEquals(List.of("b", "a", "a"), listValues(listIndexes.call(), "COLUMN_NAME"));
    assertEquals(List.of("A", "A", "D"), listValues(listIndexes.call(), "ASC_OR_DESC"));
    assertEquals(List.of("information_schema", "pg_catalog", "public"), listValues(metadata.getSchemas(), "TABLE_SCHEM"));
  }

  void testPoolLosesNoUpdateThroughHandoffsAndReplacements() throws Exception {
    execute("INSERT INTO items (n) VALUES (0)");
    var isStopping = new AtomicBoolean();
    var executor = Executors.newCachedThreadPool();
    try (var pool = new HikariDataSource()) {
      pool.setJdbcUrl(database.url);
      pool.getConnection().close();
      Callable<Integer> incrementCounter = () -> {
        int commitCount = 0;
        for (; !isStopping.get(); commitCount++) {
          try (var pooled = pool.getConnection()) {
            pooled.setAutoCommit(false);
            var n = listValues(prepare(pooled, "SELECT n FROM items FOR UPDATE")).get(0);
            prepare(pooled, "UPDATE items SET n = ?", Integer.parseInt(n) + 1).execute();
            pooled.commit();
          }
        }
        return commitCount;
      };
      var workers = Stream.generate(() -> executor.submit(incrementCounter)).limit(20).toList();
      for (int count = 0; count < 5; count++) {
        database.moveWriter();
        Database.replaceGateway();
      }
      isStopping.set(true);
      int commitCount = 0;
      for (var worker : workers) {
        commitCount += worker.get();
      }
      assertEquals(List.of(Integer.toString(commitCount)), listItems());
    }
  }

  boolean execute(String sql) throws SQLException {
    return connection.createStatement().execute(sql);
  }

  List<String> listItems() throws SQLException {
    return listValues(prepare(connection, "SELECT n FROM items ORDER BY n"));
  }

  static PreparedStatement prepare(Connection connection, String sql, Object... values)
      throws SQLException {
    var statement = connection.prepareStatement(sql);
    for (int index = 0; index < values.length; index++) {
      statement.setObject(index + 1, values[index]);
    }
    return statement;
  }

  static void addBatch(PreparedStatement statement, int... values) throws SQLException {
    for (int value : values) {
      statement.setInt(1, value);
      statement.addBatch();
    }
  }

  static List<String> listValues(PreparedStatement query) throws SQLException {
    var rows = query.executeQuery();
    return listValues(rows, rows.getMetaData().getColumnLabel(1));
  }

  static List<String> listValues(ResultSet rows, String column) throws SQLException {
    var values = new ArrayList<String>();
    while (rows.next()) {
      values.add(rows.getString(column));
    }
    return values;
  }

  static void assertEquals(Object expected, Object actual) {
    if (!Objects.deepEquals(expected, actual)) {
      var values = Arrays.deepToString(new Object[] {expected, actual});
      throw new AssertionError("expected and actual differ: " + values);
    }
  }

  static void assertFails(String expectedState, Callable<?> action) throws Exception {
    try {
      action.call();
    } catch (SQLException error) {
      assertEquals(expectedState, error.getSQLState());
      return;
    }
    throw new AssertionError("expected SQLSTATE " + expectedState);
  }
}
