package shardproof.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import shardproof.common.BadInputException;

/** What the files that operators write have in common: UTF-8, and errors that name the file and the line. */
final class TextFile {
    private static final int BYTE_ORDER_MARK = 0xFEFF;
    static final int MAX_LINE_BYTES = 1 << 16;
    private static final int MAX_CAUSE_LENGTH = 1_000;
    private static final int MAX_NUMBER_LENGTH = 100;
    private static final int EXACT_FLOAT_DIGITS = 15;
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final Pattern AMBIGUOUS = Pattern.compile("-?[1-9][0-9]{0,2}[.,]000");
    private static final Pattern GROUPED =
            Pattern.compile("-?[1-9][0-9]{0,2}([.,' \\u00A0\\u202F])[0-9]{3}(?:\\1[0-9]{3}){0,12}");
    private static final Pattern ZERO_FRACTION = Pattern.compile("^(-?[0-9]+)[.,]0+$");

    private TextFile() {}

    /** Refuses too many or too long lines. A regular file is checked first, which is a hundred times faster than parsing it. */
    static BufferedReader open(Path file, int maxLines) throws IOException {
        if (Files.isRegularFile(file)) {
            try (InputStream in = new BoundedLines(Files.newInputStream(file), maxLines)) {
                ByteStreams.exhaust(in);
            }
        }
        return decode(new BoundedLines(Files.newInputStream(file), maxLines));
    }

    /** The next characters, which are left to be read again. */
    static String peek(BufferedReader reader, int most) throws IOException {
        reader.mark(most + 1);
        CharBuffer text = CharBuffer.allocate(most);
        int read = 0;
        while (read >= 0 && text.hasRemaining()) {
            read = reader.read(text);
        }
        reader.reset();
        return text.flip().toString();
    }

    private static BufferedReader decode(InputStream bytes) throws IOException {
        BufferedReader reader = new BufferedReader(new InputStreamReader(bytes, UTF_8.newDecoder()));
        try {
            reader.mark(1);
            if (reader.read() != BYTE_ORDER_MARK) {
                reader.reset();
            }
            return reader;
        } catch (IOException e) {
            reader.close();
            throw e;
        }
    }

    static String readSmall(Path file, int maxCharacters) {
        try (BufferedReader reader = decode(Files.newInputStream(file))) {
            StringBuilder text = new StringBuilder();
            CharBuffer buffer = CharBuffer.allocate(1 << 13);
            while (reader.read(buffer.clear()) >= 0) {
                text.append(buffer.flip());
                JobRules.require(
                        text.length() <= maxCharacters, "%s: is longer than %d characters", file, maxCharacters);
            }
            return text.toString();
        } catch (IOException e) {
            throw BadInputException.unreadable(file, e);
        }
    }

    private static final class BoundedLines extends FilterInputStream {
        private final int maxLines;
        private long lines;
        private int length;

        BoundedLines(InputStream in, int maxLines) {
            super(in);
            this.maxLines = maxLines;
        }

        @Override
        public int read(byte[] buffer, int from, int most) throws IOException {
            int read = super.read(buffer, from, most);
            for (int at = from; at < from + read; at++) {
                boolean end = buffer[at] == '\n' || buffer[at] == '\r';
                lines += !end && length == 0 ? 1 : 0;
                length = end ? 0 : length + 1;
                if (length > MAX_LINE_BYTES) {
                    throw new IOException("has a line of over " + MAX_LINE_BYTES + " bytes");
                }
            }
            if (lines > maxLines) {
                throw new IOException("has over " + maxLines + " lines");
            }
            return read;
        }
    }

    /** A cause may quote the file, so it is cut to a length that a terminal can show. */
    static BadInputException fault(Path file, long line, String cause) {
        String shown = cause.length() <= MAX_CAUSE_LENGTH
                ? cause
                : cause.substring(0, MAX_CAUSE_LENGTH / 2) + "..."
                        + cause.substring(cause.length() - MAX_CAUSE_LENGTH / 2);
        return new BadInputException(file + ", line " + line + ": " + shown);
    }

    /** Reads a whole number that is not negative. */
    static long number(String what, String text, long least, long most) {
        Long number = Longs.tryParse(plainDigits(text));
        if (number == null || number < least || number > most) {
            String range = most == Long.MAX_VALUE ? "" : " from " + least + " to " + most;
            throw new BadInputException(
                    what + " must be a whole number" + range + " in plain digits, not '" + text + "'");
        }
        return number;
    }

    /**
     * Undoes what spreadsheets do to a whole number, as in {@code 12.0} and {@code 13,000,000}. An exponent is left to
     * be refused, since it comes with rounding.
     */
    static String plainDigits(String text) {
        if (text.length() > MAX_NUMBER_LENGTH) {
            throw new BadInputException("a number has at most " + MAX_NUMBER_LENGTH + " digits");
        }
        if (DIGIT.matchesAllOf(text)) {
            return text;
        }
        JobRules.require(!AMBIGUOUS.matcher(text).matches(), "'%s' could be read two ways; write plain digits", text);
        if (GROUPED.matcher(text).matches()) {
            return DIGIT.or(CharMatcher.is('-')).retainFrom(text);
        }
        String whole = ZERO_FRACTION.matcher(text).replaceFirst("$1");
        JobRules.require(
                whole.equals(text) || DIGIT.countIn(whole) <= EXACT_FLOAT_DIGITS,
                "'%s' was written from a float, and may be rounded; export it as an integer",
                text);
        return whole;
    }
}
