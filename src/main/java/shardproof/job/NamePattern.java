package shardproof.job;

import static shardproof.job.JobRules.require;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/**
 * One folder's name in a {@link PathPattern}.
 *
 * @param literals the text around the placeholders, so one more than there are of those
 */
record NamePattern(String text, List<String> literals, List<Placeholder> placeholders) {
    private static final int MAX_PLACEHOLDERS = 3;
    private static final Pattern WITH_WIDTH = Pattern.compile("(.*):0([1-9][0-9]?)");
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final Placeholder ANY = new Placeholder.Any();

    /** Without columns, the name is a source path's. */
    static NamePattern parse(String text, @Nullable List<Column> columns) {
        List<String> parts = PathPattern.split(text);
        require(
                parts.size() / 2 <= MAX_PLACEHOLDERS,
                "%s has over %d placeholders in one name",
                text,
                MAX_PLACEHOLDERS);
        List<String> literals = new ArrayList<>(List.of(parts.getFirst()));
        List<Placeholder> placeholders = new ArrayList<>();
        for (int index = 1; index < parts.size(); index += 2) {
            String before = parts.get(index - 1);
            String after = parts.get(index + 1);
            Placeholder placeholder = placeholder(parts.get(index), columns);
            require(index == 1 || !before.isEmpty(), "%s needs some text between its placeholders", text);
            boolean besideDigit = (!before.isEmpty() && DIGIT.matches(before.charAt(before.length() - 1)))
                    || (!after.isEmpty() && DIGIT.matches(after.charAt(0)));
            require(
                    !(placeholder instanceof Placeholder.Shard && besideDigit),
                    "%s has a digit next to {shard}, which matches leading zeros by itself",
                    text);
            placeholders.add(placeholder);
            literals.add(after);
        }
        require(
                !(placeholders.contains(ANY) && Layout.isHidden(text)),
                "%s can match nothing: {*} never matches a name that starts with _ or a dot",
                text);
        return new NamePattern(text, List.copyOf(literals), List.copyOf(placeholders));
    }

    private static Placeholder placeholder(String content, @Nullable List<Column> columns) {
        if (content.equals("*")) {
            return ANY;
        }
        Matcher withWidth = WITH_WIDTH.matcher(content);
        String name = withWidth.matches() ? withWidth.group(1) : content;
        int width = withWidth.matches() ? Integer.parseInt(withWidth.group(2)) : 0;
        if (name.equals("shard")) {
            return new Placeholder.Shard(width);
        }
        if (columns == null) {
            throw new BadInputException("a source path can name only {shard} and {*}, not {%s}".formatted(content));
        }
        Column column = columns.stream()
                .filter(candidate -> candidate.name().equals(name))
                .findFirst()
                .or(() -> columns.stream()
                        .filter(candidate -> spelling(candidate.name()).equals(name))
                        .findFirst())
                .orElseThrow(() -> new BadInputException(
                        "{%s} is not {shard}, {*}, a column of the job, or an int column with a width as in {id:09}"
                                .formatted(content)));
        require(width == 0 || column.type() == ColumnType.INT, "{%s}: only an int takes a width", content);
        require(!column.type().isNested(), "{%s}: a path cannot name a list, a map or a struct", content);
        return new Placeholder.Value(column, width);
    }

    /** How braces name a column. {@code {shard}} is a shard's number even in a job that has a column of that name. */
    static String spelling(String column) {
        return column.equals("shard") ? "column.shard" : column;
    }

    /** Whether this is a folder {@code name=value} without a placeholder. */
    boolean spellsOutValue() {
        return placeholders.isEmpty() && text.indexOf('=') > 0;
    }

    /** Whether a folder has this one's name and another value. Query engines take {@code 01}, {@code +1} and {@code %31} for one. */
    boolean hasOtherValue(String folder) {
        String own = literals.getFirst();
        int value = own.indexOf('=') + 1;
        return spellsOutValue()
                && folder.startsWith(own.substring(0, value))
                && !loosely(folder.substring(value)).equals(loosely(own.substring(value)));
    }

    private static String loosely(String value) {
        return JobRules.unpadded(GuessedValue.of(NamedFolder.decoded(value)));
    }

    boolean hasWildcard() {
        return placeholders.contains(ANY);
    }

    /** Each way in which the name between two places of a path fits, and agrees with what the folders above it said. */
    List<PathMatch> match(String path, int from, int to, List<PathMatch> above) {
        String prefix = literals.getFirst();
        if (!path.startsWith(prefix, from)) {
            return List.of();
        }
        if (placeholders.isEmpty()) {
            return to - from == prefix.length() ? above : List.of();
        }
        String name = path.substring(from, to);
        List<PathMatch> found = new ArrayList<>(1);
        if (!(Layout.isHidden(name) && hasWildcard())) {
            for (PathMatch soFar : above) {
                match(name, prefix.length(), 0, soFar, found);
            }
        }
        return found;
    }

    private void match(String name, int start, int index, PathMatch soFar, List<PathMatch> found) {
        if (index == placeholders.size()) {
            if (start == name.length()) {
                soFar.addTo(found);
            }
            return;
        }
        String literal = literals.get(index + 1);
        boolean last = index == placeholders.size() - 1;
        int end = name.indexOf(literal, last ? Math.max(start, name.length() - literal.length()) : start);
        while (end >= 0 && found.size() < PathPattern.MAX_MATCHES) {
            PathMatch read = placeholders.get(index).read(name.substring(start, end));
            PathMatch both = read == null ? null : soFar.and(read);
            if (both != null) {
                match(name, end + literal.length(), index + 1, both, found);
            }
            end = last ? -1 : name.indexOf(literal, end + 1);
        }
    }

    NamePattern withShardNames(Placeholder.NamedShard named) {
        require(
                placeholders.stream().noneMatch(each -> each instanceof Placeholder.Shard(int width) && width > 0),
                "%s gives {shard} a width, but the shards have names",
                text);
        return new NamePattern(
                text,
                literals,
                placeholders.stream()
                        .map(each -> each instanceof Placeholder.Shard ? named : each)
                        .toList());
    }

    /** The name with a shard's name or its number, padded to {@code width}, and any other placeholder as {@code {*}}. */
    String spell(int shard, int width) {
        StringBuilder name = new StringBuilder(literals.getFirst());
        for (int index = 0; index < placeholders.size(); index++) {
            name.append(
                    switch (placeholders.get(index)) {
                        case Placeholder.Shard _ -> Strings.padStart(Integer.toString(shard), width, '0');
                        case Placeholder.NamedShard named ->
                            named.shards().inverse().get(shard);
                        default -> "{*}";
                    });
            name.append(literals.get(index + 1));
        }
        return name.toString();
    }

    /** Why a name does not fit, and what would help. */
    String explain(String name) {
        String mismatch = "the folder '%s' does not fit '%s'".formatted(name, text);
        if (Layout.isHidden(name)) {
            return mismatch + "; if it is no part of the table, name it under skip";
        }
        if (placeholders.stream().anyMatch(Placeholder.NamedShard.class::isInstance)) {
            return mismatch + ", where {shard} is one of shards.names";
        }
        String prefix = literals.getFirst();
        if (placeholders.size() == 1
                && name.startsWith(prefix)
                && literals.getLast().isEmpty()
                && placeholders.getFirst() instanceof Placeholder.Value(Column column, int width)) {
            String value = name.substring(prefix.length());
            return column.type() == ColumnType.INT && !value.isEmpty() && DIGIT.matchesAllOf(value)
                    ? "%s, whose number is padded to %d digits; {%s:0%d} would fit it"
                            .formatted(mismatch, Math.max(1, width), spelling(column.name()), value.length())
                    : "%s: its value is no %s".formatted(mismatch, column.typeText());
        }
        int equals = name.indexOf('=');
        return "%s; '%s{*}/' in the path would match it"
                .formatted(mismatch, PathPattern.escape(name.substring(0, equals + 1)));
    }
}
