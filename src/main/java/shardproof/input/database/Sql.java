package shardproof.input.database;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Small statements on one connection.
 *
 * @param sameServer a condition that raises an error on any other server than the one which the read must come from
 */
record Sql(Connection connection, String sameServer) {
    Sql(Connection connection) {
        this(connection, "TRUE");
    }

    Sql requiring(String ofServer) {
        return new Sql(connection, sameServer + " AND " + ofServer);
    }

    /** A pooler may send each statement of a transaction to another server, so every query on which a read rests has this clause. */
    String where(String condition) {
        return " WHERE " + sameServer + " AND " + condition;
    }

    void execute(String text) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(text);
        }
    }

    /** Every value as text, with NULL as the empty one. */
    List<List<String>> rows(String query, String... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setString(index + 1, parameters[index]);
            }
            List<List<String>> rows = new ArrayList<>();
            try (ResultSet result = statement.executeQuery()) {
                while (result.next()) {
                    List<String> row = new ArrayList<>();
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        row.add(Objects.requireNonNullElse(result.getString(column), ""));
                    }
                    rows.add(row);
                }
            }
            return rows;
        }
    }

    /** The first value of each row. */
    List<String> values(String query, String... parameters) throws SQLException {
        return rows(query, parameters).stream().map(List::getFirst).toList();
    }

    static <T> String list(List<T> items, Function<T, String> text) {
        return items.stream().map(text).collect(joining(", "));
    }
}
