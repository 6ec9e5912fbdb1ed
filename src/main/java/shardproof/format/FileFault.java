package shardproof.format;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;

/** What is wrong with a file. The message is the cause, without the file's path, and quotes no value outside the key. */
public final class FileFault extends Exception {
    private final Code code;
    private final boolean inFile;
    private final ImmutableList<String> columns;

    public FileFault(Code code, String cause) {
        this(code, cause, true, List.of());
    }

    private FileFault(Code code, String cause, boolean inFile, List<String> columns) {
        super(cause);
        this.code = code;
        this.inFile = inFile;
        this.columns = ImmutableList.copyOf(columns);
    }

    @FormatMethod
    public static FileFault of(Code code, String format, Object... arguments) {
        return new FileFault(code, String.format(Locale.ROOT, format, arguments));
    }

    @FormatMethod
    public static FileFault damaged(String format, Object... arguments) {
        return of(Code.FILE_DAMAGED, format, arguments);
    }

    /** For an archive file that a query engine would misread. */
    public static FileFault readBack(String cause) {
        String advice = ". Write the file anew, and keep the original until verify or audit passes: an engine that"
                + " misreads it would lose rows in the rewrite";
        return new FileFault(Code.READ_BACK, cause + advice);
    }

    /**
     * The fault to report of a file that has both, which is the first unless the second stops more. A read-back fault stops only the
     * file's shards, a hidden path all shards, and any other also the list of their keys.
     */
    public static @Nullable FileFault graver(@Nullable FileFault first, @Nullable FileFault second) {
        return first == null || (second != null && second.gravity() > first.gravity()) ? second : first;
    }

    private int gravity() {
        return switch (code) {
            case READ_BACK -> 0;
            case PATH_HIDDEN -> 1;
            default -> 2;
        };
    }

    /** Quotes a name that came from a file: shortened, and without characters that a terminal would obey. */
    public static String quote(String name) {
        String start = name.length() > 100 ? name.substring(0, 100) + "..." : name;
        return "'" + start.replaceAll("\\p{C}", "?") + "'";
    }

    public Code code() {
        return code;
    }

    /** False if another machine could read the same bytes. */
    public boolean liesInFile() {
        return inFile;
    }

    public FileFault ofThisMachine() {
        return new FileFault(code, String.valueOf(getMessage()), false, columns);
    }

    /** Takes the row's number in its file, from 0, and names it from 1. */
    public FileFault inColumn(String name, long row) {
        return new FileFault(
                code, "column " + quote(name) + ", row " + (row + 1) + ": " + getMessage(), inFile, List.of(name));
    }

    public FileFault inColumn(String name) {
        return new FileFault(code, "column " + quote(name) + ": " + getMessage(), inFile, List.of(name));
    }

    /** For a file of text, whose lines count from 1. */
    public FileFault onLine(long line) {
        return new FileFault(code, "line " + line + ": " + getMessage(), inFile, columns);
    }

    /** For a message that already names these columns. */
    public FileFault about(List<String> names) {
        return new FileFault(code, String.valueOf(getMessage()), inFile, names);
    }

    /** The columns that the fault lies in, by their names in the file. A part of a nested one has its path, with dots. */
    public List<String> columns() {
        return columns;
    }
}
