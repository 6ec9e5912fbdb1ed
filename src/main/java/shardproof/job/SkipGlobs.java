package shardproof.job;

import static shardproof.job.JobRules.require;

import com.google.common.base.CharMatcher;
import java.nio.file.FileSystems;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.regex.PatternSyntaxException;
import shardproof.common.BadInputException;

/** A side's {@code skip}: globs that are held against one name of a path at a time. */
public final class SkipGlobs {
    private static final int MAX_GLOBS = 100;
    private static final int MAX_LENGTH = 256;

    /** Matching backtracks, so each further star multiplies the worst case by a name's length. */
    private static final int MAX_STARS = 4;

    private final List<PathMatcher> matchers;

    public SkipGlobs(List<String> globs) {
        require(globs.size() <= MAX_GLOBS, "skip takes at most %d globs", MAX_GLOBS);
        matchers = globs.stream().map(SkipGlobs::compile).toList();
    }

    private static PathMatcher compile(String glob) {
        require(!glob.isEmpty() && glob.length() <= MAX_LENGTH, "a glob is 1 to %d characters", MAX_LENGTH);
        require(!glob.contains("/"), "the glob '%s' holds a slash, but a glob matches one name, at any depth", glob);
        require(CharMatcher.is('*').countIn(glob) <= MAX_STARS, "the glob '%s' has over %d stars", glob, MAX_STARS);
        try {
            return FileSystems.getDefault().getPathMatcher("glob:" + glob);
        } catch (PatternSyntaxException e) {
            throw new BadInputException("'%s' is no glob: %s".formatted(glob, e.getDescription()));
        }
    }

    public boolean matches(String name) {
        try {
            Path path = Path.of(name);
            return matchers.stream().anyMatch(matcher -> matcher.matches(path));
        } catch (InvalidPathException holdsNul) {
            return false;
        }
    }
}
