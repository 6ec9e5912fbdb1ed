package shardproof.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;

/** Gives each folder that an operator can type one spelling, so that overlap shows in the text. */
public final class Locations {
    private static final Pattern SCHEME = Pattern.compile("jdbc:|[^/]*://|(?i:s3[an]?):/");
    private static final int MAX_LINKS = 40;

    private Locations() {}

    /** A folder, as an S3 URL or a real absolute path, that ends in a slash. A relative one starts at {@code base}. */
    public static String folder(String typed, Path base) {
        Matcher scheme = SCHEME.matcher(typed);
        if (scheme.lookingAt()) {
            // The rest may be a database's URL, with its password.
            JobRules.require(
                    scheme.group().matches("(?i)s3[an]?://"),
                    "a path that starts with %s is neither a local folder nor an s3:// URL",
                    scheme.group());
            return withSlash(PathPattern.S3 + typed.substring(scheme.end()));
        }
        JobRules.require(!typed.startsWith("~/"), "%s starts with ~, which only a shell expands", typed);
        try {
            return withSlash(real(base.toAbsolutePath().resolve(typed)).toString());
        } catch (IOException | InvalidPathException e) {
            throw new BadInputException(typed + " cannot be resolved: " + e.getMessage());
        }
    }

    /** The same for a pattern's top folder. */
    static String pattern(String typed, Path base) {
        String text = withSlash(typed);
        List<String> parts = PathPattern.split(text);
        String top = parts.getFirst().substring(0, parts.getFirst().lastIndexOf('/') + 1);
        return PathPattern.escape(folder(top, base))
                + text.substring(PathPattern.escape(top).length());
    }

    /** The top folder of one of a job's path patterns. */
    public static String topFolder(String pattern) {
        return PathPattern.rootOf(pattern);
    }

    /** {@code archive} or {@code source}, by the top folder in which a path lies; null if it lies in neither of the shard's. */
    public static @Nullable String sideOf(@Nullable String path, Job job, int shard) {
        if (path == null) {
            return null;
        }
        if ((path + "/").startsWith(topFolder(job.archivePath()))) {
            return "archive";
        }
        String source = shard >= 0 && shard < job.shardCount()
                ? job.sources().get(shard).path()
                : null;
        return source != null && !job.sources().get(shard).readsDatabase() && (path + "/").startsWith(topFolder(source))
                ? "source"
                : null;
    }

    /** The names of the folders {@code name={column}} in an archive's pattern. */
    public static Set<String> folderNamesOf(String column, String archivePattern) {
        return Pattern.compile("/([^/={}]+)=\\{" + Pattern.quote(placeholder(column)) + "(:[0-9]+)?}(?=/)")
                .matcher(archivePattern)
                .results()
                .map(folder -> NamedFolder.decoded(folder.group(1)))
                .collect(Collectors.toSet());
    }

    /**
     * An archive's pattern for a job that calls its columns otherwise. Any name fits in the place of a column that {@code
     * names} lacks.
     *
     * @param keepsShards whether that job has the same shards
     */
    public static String renamed(String archivePattern, Map<String, String> names, boolean keepsShards) {
        Map<String, String> placeholders = new HashMap<>(keepsShards ? Map.of("shard", "shard") : Map.of());
        names.forEach((name, other) -> placeholders.put(placeholder(name), placeholder(other)));
        List<String> parts = PathPattern.split(archivePattern);
        StringBuilder pattern = new StringBuilder(literal(parts.getFirst()));
        for (int index = 1; index < parts.size(); index += 2) {
            String name = parts.get(index).replaceFirst(":0[1-9][0-9]?$", "");
            String other = placeholders.get(name);
            pattern.append(
                            other == null
                                    ? "{*}"
                                    : "{" + other + parts.get(index).substring(name.length()) + "}")
                    .append(literal(parts.get(index + 1)));
        }
        return pattern.toString();
    }

    /** Whether one of two folders lies in the other, or they are the same. */
    public static boolean overlap(String first, String second) {
        return first.startsWith(second) || second.startsWith(first);
    }

    /** Text as it is written in a pattern. */
    public static String literal(String text) {
        return PathPattern.escape(text);
    }

    /** A column's name as it is written in a pattern's braces. */
    public static String placeholder(String column) {
        return NamePattern.spelling(column);
    }

    private static String withSlash(String path) {
        return path.endsWith("/") ? path : path + "/";
    }

    /** Unlike {@link Path#toRealPath}, this gives the same answer after the folder is deleted. */
    private static Path real(Path absolute) throws IOException {
        Deque<Path> names = new ArrayDeque<>();
        absolute.forEach(names::addLast);
        Path real = absolute.getRoot();
        int links = 0;
        while (!names.isEmpty()) {
            Path next = real.resolve(names.removeFirst()).normalize();
            if (!Files.isSymbolicLink(next)) {
                real = next;
                continue;
            }
            if (++links > MAX_LINKS) {
                throw new IOException("its symbolic links form a loop");
            }
            Path target = real.resolve(Files.readSymbolicLink(next));
            for (int index = target.getNameCount() - 1; index >= 0; index--) {
                names.addFirst(target.getName(index));
            }
            real = target.getRoot();
        }
        return real;
    }
}
