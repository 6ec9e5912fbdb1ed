package shardproof.store.local;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import shardproof.store.StoredFile;

/** What the version of a local file says of it. {@link Inode#version} writes it. */
public record LocalVersion(long changedNanos, long modifiedNanos, long inode) {
    private static final Pattern FORM = Pattern.compile("([0-9a-f]{1,16})-([0-9a-f]{1,16})-([0-9a-f]{1,16})");

    /** Empty for a file of another store. */
    public static Optional<LocalVersion> of(StoredFile file) {
        Matcher parts = FORM.matcher(file.physical().version());
        return parts.matches()
                ? Optional.of(new LocalVersion(number(parts, 1), number(parts, 2), number(parts, 3)))
                : Optional.empty();
    }

    private static long number(Matcher parts, int group) {
        return Long.parseUnsignedLong(parts.group(group), 16);
    }
}
