import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.sql.*;
import java.time.LocalDate;
import java.util.*;
import java.util.concurrent.*;
import org.postgresql.PGConnection;

/** Runs the scenario named by the argument on the server in PGHOST, and throws if it fails. */
public class JdbcScenarios {
    static final int ROW_COUNT = 10001;
    static final String ALL_ROWS = "SELECT * FROM samples ORDER BY id";
    static final String TOTALS = "SELECT bucket, count(*), sum(amount), avg(large), max(instant)"
            + " FROM samples WHERE id > ? AND amount < ? AND day <> ? AND label <> ?"
            + " GROUP BY 1 ORDER BY 1";

    public static void main(String[] arguments) throws Exception {
        switch (arguments[0]) {
            case "simple" -> compareStatements("preferQueryMode=simple");
            case "prepared" -> compareStatements("prepareThreshold=2");
            case "binary" -> compareStatements("prepareThreshold=-1");
            case "cursor" -> fetchInBatches();
            case "copy_out" -> copyOut();
            case "cancel" -> cancelQuery();
            case "write" -> writeRows();
            default -> throw new IllegalArgumentException("unknown scenario " + arguments[0]);
        }
        System.out.println("passed");
    }

    static Connection connect(String columnarMode, String urlParameters) throws SQLException {
        var environment = System.getenv();
        var url = "jdbc:postgresql://%s:%s/postgres?options=-c%%20lakeshared.columnar=%s&%s".formatted(
                environment.get("PGHOST"), environment.get("PGPORT"), columnarMode, urlParameters);
        return DriverManager.getConnection(
                url, environment.get("PGUSER"), environment.get("PGPASSWORD"));
    }

    static void assertEqual(Object actual, Object expected) {
        if (!Objects.deepEquals(actual, expected)) {
            throw new AssertionError("got %.500s, expected %.500s".formatted(actual, expected));
        }
    }

    static List<Object> readRow(ResultSet result) throws SQLException {
        var row = new ArrayList<Object>();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
            var value = result.getObject(index);
            if (value instanceof Array array) {
                value = Arrays.asList((Object[]) array.getArray());
            } else if (value instanceof byte[] bytes) {
                value = HexFormat.of().formatHex(bytes);
            }
            row.add(value);
        }
        return row;
    }

    static List<List<Object>> readRows(ResultSet result) throws SQLException {
        var rows = new ArrayList<List<Object>>();
        while (result.next()) {
            rows.add(readRow(result));
        }
        return rows;
    }

    static List<List<Object>> runQuery(Connection connection, String sql) throws SQLException {
        return readRows(connection.prepareStatement(sql).executeQuery());
    }

    static List<List<Object>> queryTotals(Connection connection, int firstId) throws SQLException {
        try (var statement = connection.prepareStatement(TOTALS)) {
            statement.setInt(1, firstId);
            statement.setBigDecimal(2, new BigDecimal("9000.505"));
            statement.setObject(3, LocalDate.of(2020, 2, 2));
            statement.setString(4, "na\u00efve 5000");
            return readRows(statement.executeQuery());
        }
    }

    static void compareStatements(String urlParameters) throws SQLException {
        try (var pages = connect("off", urlParameters);
                var columns = connect("require", urlParameters)) {
            var rows = runQuery(columns, ALL_ROWS);
            assertEqual(rows.size(), ROW_COUNT);
            assertEqual(rows, runQuery(pages, ALL_ROWS));
            // The server considers a generic plan after five executions.
            for (int firstId = 0; firstId < 1200; firstId += 100) {
                assertEqual(queryTotals(columns, firstId), queryTotals(pages, firstId));
            }
            var columnList = columns.getMetaData().getColumns(null, "public", "samples", "%");
            assertEqual(readRows(columnList).size(), rows.get(0).size());
        }
    }

    static void fetchInBatches() throws SQLException {
        try (var pages = connect("off", ""); var columns = connect("require", "")) {
            columns.setAutoCommit(false);
            columns.setReadOnly(true);
            var results = new ArrayList<ResultSet>();
            for (int fetchSize : new int[] {7, 100, 3000}) {
                var statement = columns.prepareStatement("SELECT * FROM samples");
                statement.setFetchSize(fetchSize);
                results.add(statement.executeQuery());
            }
            var expected = new HashSet<>(runQuery(pages, ALL_ROWS));
            // The first portal is closed before its end, while the others are suspended.
            assertEqual(results.get(0).next(), true);
            results.remove(0).close();
            for (var result : results) {
                var rows = readRows(result);
                assertEqual(rows.size(), ROW_COUNT);
                assertEqual(new HashSet<>(rows), expected);
            }
            columns.commit();
        }
    }

    static byte[] exportRows(Connection connection, String sql) throws Exception {
        var output = new ByteArrayOutputStream();
        var copier = connection.unwrap(PGConnection.class).getCopyAPI();
        assertEqual(copier.copyOut("COPY (" + sql + ") TO STDOUT BINARY", output), (long) ROW_COUNT);
        return output.toByteArray();
    }

    static void copyOut() throws Exception {
        try (var pages = connect("off", ""); var columns = connect("require", "")) {
            assertEqual(exportRows(columns, ALL_ROWS), exportRows(pages, ALL_ROWS));
        }
    }

    static void cancelQuery() throws Exception {
        try (var connection = connect("require", "")) {
            var statement = connection.createStatement();
            var sqlState = CompletableFuture.supplyAsync(() -> {
                try {
                    return "no error: " + statement.execute("TABLE endless_count");
                } catch (SQLException error) {
                    return error.getSQLState();
                }
            });
            // The server ignores a request that arrives before the query.
            for (Thread.sleep(500); !sqlState.isDone(); Thread.sleep(500)) {
                connection.unwrap(PGConnection.class).cancelQuery();
            }
            assertEqual(sqlState.get(), "57014");
            assertEqual(runQuery(connection, ALL_ROWS).size(), ROW_COUNT);
        }
    }

    static void writeRows() throws Exception {
        try (var connection = connect("require", "reWriteBatchedInserts=true")) {
            var data = exportRows(connection, ALL_ROWS);
            var copier = connection.unwrap(PGConnection.class).getCopyAPI();
            copier.copyIn("COPY uploads FROM STDIN BINARY", new ByteArrayInputStream(data));
            assertEqual(exportRows(connection, "SELECT * FROM uploads ORDER BY id"), data);

            connection.setAutoCommit(false);
            var insert = connection.prepareStatement("INSERT INTO uploads (id) VALUES (?)");
            for (int id = -100; id < 0; id++) {
                insert.setInt(1, id);
                insert.addBatch();
            }
            insert.executeBatch();
            var savepoint = connection.setSavepoint();
            connection.createStatement().execute("INSERT INTO uploads (id) VALUES (-1000)");
            connection.rollback(savepoint);
            connection.commit();
            var total = runQuery(connection, "SELECT sum(id) FROM uploads WHERE id < 0");
            assertEqual(total, List.of(List.of(-5050L)));
        }
    }
}
