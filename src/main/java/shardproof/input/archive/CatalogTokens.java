package shardproof.input.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.store.WorkerFaultException;

/** The bearer tokens of catalogs, in a file with one {@code HOST TOKEN} to a line. A token goes only to its own host. */
final class CatalogTokens {
    static final String VARIABLE = "SHARDPROOF_CATALOG_TOKENS";

    private static final Splitter WORDS =
            Splitter.on(CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'))).omitEmptyStrings();

    private CatalogTokens() {}

    /** Reads the file for each request, since tokens are short-lived. There is no header for a host without a line. */
    static Map<String, String> headers(@Nullable String file, URI catalog) throws WorkerFaultException {
        List<String> lines;
        try {
            lines = file == null || file.isEmpty() ? List.of() : Files.readAllLines(Path.of(file));
        } catch (IOException e) {
            throw fault(String.valueOf(BadInputException.unreadable(Path.of(requireNonNull(file)), e)
                    .getMessage()));
        }
        for (int index = 0; index < lines.size(); index++) {
            List<String> words = WORDS.splitToList(lines.get(index));
            if (words.isEmpty() || words.getFirst().startsWith("#")) {
                continue;
            }
            if (words.size() != 2 || !CharMatcher.inRange('!', '~').matchesAllOf(words.getLast())) {
                throw fault(file + ", line " + (index + 1) + ": write a host, a space and its token");
            }
            if (words.getFirst().equalsIgnoreCase(catalog.getAuthority())) {
                return Map.of("Authorization", "Bearer " + words.getLast());
            }
        }
        return Map.of();
    }

    private static WorkerFaultException fault(String cause) {
        return new WorkerFaultException(Code.CREDENTIALS, VARIABLE + ": " + cause);
    }
}
