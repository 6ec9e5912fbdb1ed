package shardproof.job;

import static com.google.common.collect.ImmutableBiMap.toImmutableBiMap;
import static shardproof.job.JobRules.require;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.store.Stores;

/**
 * A folder's path with placeholders.
 *
 * @param root the top folder: the deepest one that is spelt without placeholders
 * @param names the folders below it
 */
record PathPattern(String root, List<NamePattern> names) {
    static final String S3 = Stores.S3_SCHEME;

    /** A path that fits in this many ways is ambiguous, whatever its further folders say. */
    static final int MAX_MATCHES = 256;

    private static final int MAX_LENGTH = 4096;

    static PathPattern source(String text) {
        return Stores.isDatabase(text) ? new PathPattern(text, List.of()) : parse(text, null);
    }

    static PathPattern archive(String text, List<Column> columns) {
        return parse(text, columns);
    }

    /** The job's archive. */
    static PathPattern archive(Job job) {
        return archive(job.archivePath(), job.columns())
                .withShardNames(job.shardScheme().names());
    }

    /** The same pattern for shards that have these names, if any. */
    PathPattern withShardNames(List<String> shardNames) {
        if (shardNames.isEmpty()) {
            return this;
        }
        var named = new Placeholder.NamedShard(IntStream.range(0, shardNames.size())
                .boxed()
                .collect(toImmutableBiMap(shardNames::get, shard -> shard)));
        return new PathPattern(
                root, names.stream().map(name -> name.withShardNames(named)).toList());
    }

    /** The sources' top folders in order, without those that lie in another, and without tables. */
    static List<String> roots(List<Job.Source> sources) {
        List<String> roots = new ArrayList<>();
        sources.stream()
                .map(Job.Source::path)
                .filter(path -> path != null && !Stores.isDatabase(path))
                .distinct()
                .map(PathPattern::rootOf)
                .sorted()
                .forEachOrdered(root -> {
                    if (roots.isEmpty() || !root.startsWith(roots.getLast())) {
                        roots.add(root);
                    }
                });
        return List.copyOf(roots);
    }

    static String escape(String literal) {
        return literal.replace("{", "{{").replace("}", "}}");
    }

    /** Cuts a pattern into unescaped literals at the even places and placeholders' contents at the odd ones. */
    static List<String> split(String text) {
        List<String> parts = new ArrayList<>();
        StringBuilder literal = new StringBuilder();
        int at = 0;
        while (at < text.length()) {
            char next = text.charAt(at++);
            if (next != '{' && next != '}') {
                literal.append(next);
            } else if (at < text.length() && text.charAt(at) == next) {
                literal.append(next);
                at++;
            } else {
                int close = text.indexOf('}', at);
                require(
                        next == '{' && close >= 0,
                        "%s has an unpaired brace; double a brace to match it as text",
                        text);
                parts.add(literal.toString());
                parts.add(text.substring(at, close));
                literal.setLength(0);
                at = close + 1;
            }
        }
        parts.add(literal.toString());
        return parts;
    }

    private static PathPattern parse(String text, @Nullable List<Column> columns) {
        checkShape(text);
        String root = rootOf(text);
        require(!root.equals(S3), "%s has a placeholder in the bucket's name", text);
        // A column's name may hold a slash, so only the literals are cut into names.
        List<String> parts = split(text.substring(escape(root).length()));
        List<NamePattern> names = new ArrayList<>();
        StringBuilder name = new StringBuilder();
        for (int index = 0; index < parts.size(); index++) {
            List<String> pieces = index % 2 == 0
                    ? Splitter.on('/').splitToList(escape(parts.get(index)))
                    : List.of("{" + parts.get(index) + "}");
            name.append(pieces.getFirst());
            for (String piece : pieces.subList(1, pieces.size())) {
                names.add(NamePattern.parse(name.toString(), columns));
                name = new StringBuilder(piece);
            }
        }
        return new PathPattern(root, List.copyOf(names));
    }

    /** Overlap is judged on text, so a folder must have only one spelling. */
    private static void checkShape(String text) {
        require(text.length() <= MAX_LENGTH, "a path has at most %d characters", MAX_LENGTH);
        require(CharMatcher.javaIsoControl().matchesNoneOf(text), "a path cannot hold control characters");
        int start = text.startsWith(S3) ? S3.length() : 1;
        require(
                (text.startsWith("/") || text.startsWith(S3)) && text.endsWith("/") && text.length() > start,
                "%s must be a folder below / or s3://, and end in a slash",
                text);
        for (String name : Splitter.on('/').split(text.substring(start, text.length() - 1))) {
            require(!name.isEmpty() && !name.equals(".") && !name.equals(".."), "%s holds '/%s/'", text, name);
        }
    }

    static String rootOf(String text) {
        return Layout.folderOf(split(text).getFirst());
    }

    /** The names of the columns that have a placeholder. */
    Set<String> columns() {
        return names.stream()
                .flatMap(name -> name.placeholders().stream())
                .<String>mapMulti((placeholder, found) -> {
                    if (placeholder instanceof Placeholder.Value value) {
                        found.accept(value.column().name());
                    }
                })
                .collect(Collectors.toSet());
    }

    /** A placeholder, by the slashes before its folder and the placeholders before it in that folder's name. */
    record Slot(int depth, int ordinal) {}

    Set<Slot> slotsOf(Column column) {
        Set<Slot> slots = new HashSet<>();
        for (int depth = 0; depth < names.size(); depth++) {
            List<Placeholder> placeholders = names.get(depth).placeholders();
            for (int ordinal = 0; ordinal < placeholders.size(); ordinal++) {
                if (placeholders.get(ordinal) instanceof Placeholder.Value value
                        && value.column().equals(column)) {
                    slots.add(new Slot(CharMatcher.is('/').countIn(root) + depth, ordinal));
                }
            }
        }
        return slots;
    }

    /** The folders {@code name={column}} whose name stands for that column, each by the number of slashes before it. */
    Set<Integer> boundFolders(Function<String, @Nullable Column> columnNamed) {
        Set<Integer> bound = new HashSet<>();
        for (int depth = 0; depth < names.size(); depth++) {
            NamePattern name = names.get(depth);
            String prefix = name.literals().getFirst();
            if (name.placeholders().size() == 1
                    && name.placeholders().getFirst() instanceof Placeholder.Value value
                    && prefix.endsWith("=")
                    && name.literals().getLast().isEmpty()
                    && value.column().equals(columnNamed.apply(prefix.substring(0, prefix.length() - 1)))) {
                bound.add(CharMatcher.is('/').countIn(root) + depth);
            }
        }
        return bound;
    }

    /** Whether the folder after so many slashes is the same for all of a shard's files. */
    boolean spellsOut(int depth) {
        int below = depth - CharMatcher.is('/').countIn(root);
        return below < 0 || (below < names.size() && !names.get(below).hasWildcard());
    }

    /** A source pattern's folder for one shard, its number padded with zeros to {@code width}. */
    String folderOf(int shard, int width) {
        return names.stream().map(name -> name.spell(shard, width) + "/").collect(Collectors.joining("", root, ""));
    }

    /** Like {@link #matchOrAbove}, but no higher than the folder in which a {@code {*}} first tells batches apart. */
    List<PathMatch> matchBatches(String folder) {
        long fixed = names.stream().takeWhile(name -> !name.hasWildcard()).count();
        return CharMatcher.is('/').countIn(folder.substring(root.length())) < fixed ? List.of() : matchOrAbove(folder);
    }

    /** The first name of a path that fits which a column's value makes hidden, or null. NULL has no other spelling. */
    @Nullable
    String hiddenValue(String path) {
        int start = root.length();
        for (NamePattern name : names) {
            int end = path.indexOf('/', start);
            String spelt = path.substring(start, end);
            if (name.literals().getFirst().isEmpty()
                    && Layout.isHidden(spelt)
                    && !spelt.startsWith(FolderText.NULL_FOLDER)) {
                return spelt;
            }
            start = end + 1;
        }
        return null;
    }

    /** Each different way in which the start of the path fits. */
    List<PathMatch> match(String path) {
        return walk(path, false).matches;
    }

    /** The same for a folder, which also fits if it lies above where a matching folder would be. */
    List<PathMatch> matchOrAbove(String folder) {
        return root.startsWith(folder) ? List.of(PathMatch.NOTHING) : walk(folder, true).matches;
    }

    /** Where the matched folder ends in a path that fits, after its slash. */
    int end(String path) {
        int end = root.length();
        for (int depth = 0; depth < names.size(); depth++) {
            end = path.indexOf('/', end) + 1;
        }
        return end;
    }

    /** Whether a path fits down to a folder {@code name=value} that the pattern spells out, and has another value there. */
    boolean leadsToOtherValue(String path) {
        Walk walk = walk(path, false);
        int slash = path.indexOf('/', walk.start);
        return walk.matches.isEmpty()
                && slash >= 0
                && names.get(walk.depth).hasOtherValue(path.substring(walk.start, slash));
    }

    /** Why a path below the top folder does not fit. */
    String explain(String path) {
        Walk walk = walk(path, false);
        NamePattern pattern = names.get(walk.depth);
        int slash = path.indexOf('/', walk.start);
        if (slash < 0) {
            return "it lies in no folder '%s'; if it is no part of the table, name it under skip"
                    .formatted(pattern.text());
        }
        String name = path.substring(walk.start, slash);
        List<PathMatch> alone = pattern.match(path, walk.start, slash, List.of(PathMatch.NOTHING));
        return alone.isEmpty() ? pattern.explain(name) : "the folder '%s' contradicts one above it".formatted(name);
    }

    /** Without matches, the name at {@code start} of the path is the one that failed {@code names[depth]}. */
    private record Walk(List<PathMatch> matches, int depth, int start) {}

    private Walk walk(String path, boolean mayEndEarly) {
        List<PathMatch> matches = path.startsWith(root) ? List.of(PathMatch.NOTHING) : List.of();
        int start = root.length();
        int depth = 0;
        for (; depth < names.size() && !matches.isEmpty() && matches.size() < MAX_MATCHES; depth++) {
            int slash = path.indexOf('/', start);
            if (slash < 0) {
                return new Walk(mayEndEarly ? matches : List.of(), depth, start);
            }
            List<PathMatch> deeper = names.get(depth).match(path, start, slash, matches);
            if (deeper.isEmpty()) {
                return new Walk(deeper, depth, start);
            }
            matches = deeper;
            start = slash + 1;
        }
        return new Walk(matches, depth, start);
    }
}
