package shardproof.format.parquet;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells a time zone's name from a damaged one. The writer's list of zones may be newer than the JDK's. */
final class ZoneNames {
    /** Arrow's readers know these, and Java does not. */
    private static final Set<String> OTHERS = Set.of("utc", "ROC");

    private static final Pattern OF_A_PLACE = Pattern.compile(
            "(?:Africa|America|Antarctica|Arctic|Asia|Atlantic|Australia|Europe|Indian|Pacific)(?:/[A-Z][A-Za-z_-]{1,13}){1,2}");

    private ZoneNames() {}

    static boolean mayExist(String name) {
        try {
            var _ = ZoneId.of(name, ZoneId.SHORT_IDS);
            return true;
        } catch (DateTimeException e) {
            return OTHERS.contains(name)
                    || (OF_A_PLACE.matcher(name).matches()
                            && ZoneId.getAvailableZoneIds().stream().noneMatch(known -> isMisspelling(name, known)));
        }
    }

    /** Whether the name is a known one cut short, or with one wrong letter. */
    private static boolean isMisspelling(String name, String known) {
        String given = name.toLowerCase(Locale.ROOT);
        String right = known.toLowerCase(Locale.ROOT);
        return right.startsWith(given)
                || (given.length() == right.length()
                        && IntStream.range(0, given.length())
                                        .filter(at -> given.charAt(at) != right.charAt(at))
                                        .count()
                                == 1);
    }
}
