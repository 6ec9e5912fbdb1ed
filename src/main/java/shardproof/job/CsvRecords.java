package shardproof.job;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits CSV into records. Commons CSV does not tell whether a cell was quoted, on which its meaning depends. */
final class CsvRecords {
    private static final int END = -1;

    private final Reader reader;
    private final char delimiter;
    private final char[] buffer = new char[1 << 13];
    private final StringBuilder text = new StringBuilder();
    private int position;
    private int limit;
    private long line = 1;
    private @Nullable String fault;

    /** An unquoted cell keeps the blanks around it. */
    record Cell(String text, boolean quoted) {
        boolean isEmpty() {
            return quoted ? text.isEmpty() : text.isBlank();
        }
    }

    /**
     * One record.
     *
     * @param line on which it begins
     * @param fault what is wrong with its quotes. Those of a title need not follow the rules.
     */
    record Row(long line, List<Cell> cells, @Nullable String fault) {
        /** How many cells there are without the empty ones at the end. */
        int used() {
            int used = cells.size();
            while (used > 0 && cells.get(used - 1).isEmpty()) {
                used--;
            }
            return used;
        }
    }

    CsvRecords(Reader reader, char delimiter) {
        this.reader = reader;
        this.delimiter = delimiter;
    }

    /** Null at the end. */
    @Nullable
    Row next() throws IOException {
        if (peek() == END) {
            return null;
        }
        long first = line;
        fault = null;
        List<Cell> cells = new ArrayList<>();
        int after;
        do {
            cells.add(cell());
            after = take();
        } while (after == delimiter);
        if (after == '\r' && peek() == '\n') {
            take();
        }
        return new Row(first, cells, fault);
    }

    private Cell cell() throws IOException {
        text.setLength(0);
        while (!atCellsEnd() && Character.isWhitespace(peek())) {
            text.append((char) take());
        }
        boolean quoted = peek() == '"';
        if (quoted) {
            readQuoted();
        }
        while (!atCellsEnd()) {
            char next = (char) take();
            if (!quoted) {
                text.append(next);
            } else if (!Character.isWhitespace(next)) {
                fault = "has text after a closing quote";
            }
        }
        return new Cell(text.toString(), quoted);
    }

    private void readQuoted() throws IOException {
        text.setLength(0);
        take();
        for (int next = take(); next != '"' || peek() == '"'; next = take()) {
            if (next == END || text.length() > TextFile.MAX_LINE_BYTES) {
                fault = "has a quote that is not closed " + (next == END ? "before EOF" : "within 64 KiB");
                return;
            }
            text.append((char) (next == '"' ? take() : next));
        }
    }

    private boolean atCellsEnd() throws IOException {
        int next = peek();
        return next == delimiter || next == '\n' || next == '\r' || next == END;
    }

    private int take() throws IOException {
        int next = peek();
        position += next == END ? 0 : 1;
        line += next == '\n' || (next == '\r' && peek() != '\n') ? 1 : 0;
        return next;
    }

    private int peek() throws IOException {
        if (position == limit) {
            position = 0;
            limit = reader.read(buffer);
        }
        return limit < 0 ? END : buffer[position];
    }
}
