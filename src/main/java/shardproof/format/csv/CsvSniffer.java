package shardproof.format.csv;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Chars;
import java.util.Collections;
import java.util.Comparator;

/** Guesses at a file's dialect, for a draft or a message. Nothing is guessed while verifying. */
public final class CsvSniffer {
    static final String DELIMITERS = ",;\t|\1";

    private CsvSniffer() {}

    /** The usual delimiter that is the most frequent in a record, or a comma. */
    static char delimiterOf(String record) {
        return Collections.max(
                Chars.asList(DELIMITERS.toCharArray()),
                Comparator.comparing(each -> CharMatcher.is(each).countIn(record)));
    }
}
