package shardproof.cli.output;

import com.google.common.base.CharMatcher;
import java.util.Locale;
import shardproof.api.Reply;
import shardproof.certificate.ActRecord;

/** Makes values fit for a person to read. */
public final class Text {
    private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');

    private Text() {}

    /** Escapes whatever could move a terminal's cursor, or hide or reorder what it shows: keys and names are users' text. */
    public static String visible(String text) {
        if (PRINTABLE_ASCII.matchesAllOf(text)) {
            return text;
        }
        var result = new StringBuilder();
        text.codePoints().forEach(point -> {
            switch (Character.getType(point)) {
                case Character.CONTROL,
                        Character.FORMAT,
                        Character.LINE_SEPARATOR,
                        Character.PARAGRAPH_SEPARATOR,
                        Character.SURROGATE -> result.append(String.format(Locale.ROOT, "\\u{%x}", point));
                default -> result.appendCodePoint(point);
            }
        });
        return result.toString();
    }

    public static String count(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    public static String duration(long seconds) {
        return seconds < 3600
                ? String.format(Locale.ROOT, "%d:%02d", seconds / 60, seconds % 60)
                : String.format(Locale.ROOT, "%d:%02d:%02d", seconds / 3600, seconds / 60 % 60, seconds % 60);
    }

    /** Such as {@code [certificate-void] the shard has a newer one}. */
    public static String refusal(Reply.Outcome outcome) {
        return "[" + outcome.code() + "] " + outcome.refusal();
    }

    /** Such as {@code retire by ann, for 2 obligations with 6 rows, in the job notes}. */
    public static String act(ActRecord act) {
        int obligations = act.obligations().size();
        return "%s by %s, for %s obligation%s %s %s rows, in the %s%s"
                .formatted(
                        act.act(),
                        act.by(),
                        count(obligations),
                        obligations == 1 ? "" : "s",
                        act.act().equals("erase") ? "and" : "with",
                        act.exact() == null
                                ? count(act.rows())
                                : act.rows() == 0 ? "an unknown number of" : "at least " + count(act.rows()),
                        act.jobs().size() > 1 ? "jobs " + String.join(", ", act.jobs()) : "job " + act.job(),
                        act.keptUntil() == null ? "" : ", which stay owed until " + act.keptUntil());
    }
}
