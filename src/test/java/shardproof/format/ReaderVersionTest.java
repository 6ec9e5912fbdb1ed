package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.common.Json;

/** A stricter rule nearly always brings a new message, so a change of the reader's messages forces a decision on its version. */
class ReaderVersionTest {
    private static final String REVIEWED = "6 52d154f62d66";

    private static final Pattern LITERAL = Pattern.compile("\"(?:[^\"\\\\\n]++|\\\\.)*+\"");
    private static final Pattern THREE_WORDS = Pattern.compile("[a-z]+ [a-z]+ [a-z]+");

    @Test
    void theReadersMessagesAreThoseThatItsVersionWasChosenFor() throws IOException {
        Set<String> messages = new TreeSet<>();
        for (String folder : List.of("format", "row")) {
            try (Stream<Path> files = Files.walk(Path.of("src/main/java/shardproof", folder))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    LITERAL.matcher(Files.readString(file))
                            .results()
                            .map(MatchResult::group)
                            .filter(THREE_WORDS.asPredicate())
                            .forEach(messages::add);
                }
            }
        }

        assertThat(ReaderVersion.CURRENT + " " + Json.sha256(messages).substring(0, 12))
                .as(
                        "The reader's messages have changed. If it may now refuse, or read otherwise, what it passed before,"
                                + " raise ReaderVersion.CURRENT. In either case, then update REVIEWED")
                .isEqualTo(REVIEWED);
    }
}
