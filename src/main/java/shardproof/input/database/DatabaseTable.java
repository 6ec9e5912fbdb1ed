package shardproof.input.database;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.job.Engine;

/**
 * A table's definition, as far as its rows and their order depend on it.
 *
 * @param columns every column, in the stored order
 * @param primaryKey the names of the columns by which it is cut into slices, in their index's order
 * @param keysRepeat whether it is read under {@code unique: false}, so that those are the job's key, and no primary one
 */
public record DatabaseTable(
        Engine engine,
        String schema,
        String name,
        List<DatabaseColumn> columns,
        List<String> primaryKey,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keysRepeat) {
    public DatabaseTable {
        columns = List.copyOf(columns);
        primaryKey = List.copyOf(primaryKey);
    }

    /** A table as its catalog has it. */
    public DatabaseTable(
            Engine engine, String schema, String name, List<DatabaseColumn> columns, List<String> primaryKey) {
        this(engine, schema, name, columns, primaryKey, false);
    }

    DatabaseTable withRepeatingKey(List<String> key) {
        return new DatabaseTable(engine, schema, name, columns, key, true);
    }

    /** Its name for a message. */
    public String label() {
        return label(schema, name);
    }

    /** Its name with its schema, as SQL spells it under any search path. */
    public String qualifiedName() {
        String quote = engine == Engine.MYSQL ? "`" : "\"";
        return Stream.of(schema, name)
                .map(part -> quote + part.replace(quote, quote + quote) + quote)
                .collect(Collectors.joining("."));
    }

    /** For a read whose steps have not all reached the same table on the same server. */
    public Refusal moved() {
        return new Refusal(
                Code.TRY_AGAIN,
                label()
                        + " was replaced during the read, or its server was. Try again, with an address that leads to one server only.");
    }

    static String label(String schema, String name) {
        return FileFault.quote(schema + "." + name);
    }

    List<String> columnNames() {
        return columns.stream().map(DatabaseColumn::name).toList();
    }

    DatabaseColumn column(String name) {
        return columns.get(columnNames().indexOf(name));
    }

    /** The columns whose binary form lacks some of their text. That text follows the columns in a row's checksum. */
    List<DatabaseColumn> columnsWithHiddenText() {
        return columns.stream()
                .filter(column -> PostgresValues.hidesText(column.type()))
                .toList();
    }

    /** See {@link PostgresValues#hiddenTexts}. */
    boolean hasHiddenTexts() {
        return checksummedFields() > columns.size();
    }

    /** How many fields of a fetched row come before the computed ones. */
    int checksummedFields() {
        return columns.size() + columnsWithHiddenText().size() + (keysRepeat ? 1 : 0);
    }

    List<DatabaseColumn> keyColumns() {
        return primaryKey.stream().map(this::column).toList();
    }

    void requireReadable(DatabaseColumn column) throws InputException {
        // MariaDB sends both 1970 and 2070 as 70.
        if (!column.type().readable() || column.declared().equals("year(2)")) {
            throw new InputException(
                    Code.DATABASE_UNSUPPORTED,
                    "the column " + FileFault.quote(column.name()) + " of " + label() + " has the type "
                            + FileFault.quote(column.declared()) + ", which shardproof cannot read exactly");
        }
    }

    static InputException absent(String name) {
        return new InputException(Code.SOURCE_ABSENT, "the database has no table " + name);
    }

    static InputException unsupported(String label, String predicate) {
        return new InputException(Code.DATABASE_UNSUPPORTED, label + " " + predicate);
    }
}
