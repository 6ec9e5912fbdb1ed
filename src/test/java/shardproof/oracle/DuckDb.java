package shardproof.oracle;

import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** A private in-memory DuckDB that downloads nothing. */
public final class DuckDb implements AutoCloseable {
    private static DuckDBConnection shared;

    private final DuckDBConnection connection;

    public DuckDb(int threads) throws SQLException {
        this(open(threads));
    }

    private DuckDb(DuckDBConnection connection) throws SQLException {
        this.connection = connection;
        execute("SET TimeZone = 'UTC'");
    }

    /** Connects to one database that all callers share, for queries that make no table. Opening another costs more than they do. */
    public static synchronized DuckDb shared() throws SQLException {
        shared = shared != null ? shared : open(1);
        return new DuckDb(shared.duplicate());
    }

    private static DuckDBConnection open(int threads) throws SQLException {
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        settings.setProperty("threads", Integer.toString(threads));
        return DriverManager.getConnection("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
    }

    public static String quote(Object text) {
        return "'" + text.toString().replace("'", "''") + "'";
    }

    public void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Creates or replaces a table whose columns are all text. */
    void load(String table, List<String> columns, List<List<String>> rows) throws SQLException {
        execute("CREATE OR REPLACE TABLE " + table + " (" + String.join(" VARCHAR, ", columns) + " VARCHAR)");
        try (DuckDBAppender appender = connection.createAppender(table)) {
            for (List<String> row : rows) {
                appender.beginRow();
                for (String value : row) {
                    appender.append(value);
                }
                appender.endRow();
            }
        }
    }

    /** Every value as text, or null. */
    public List<List<String>> query(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<List<String>> rows = new ArrayList<>();
            int width = result.getMetaData().getColumnCount();
            while (result.next()) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= width; column++) {
                    row.add(result.getString(column));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    public double number(String sql) throws SQLException {
        return Double.parseDouble(query(sql).getFirst().getFirst());
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
