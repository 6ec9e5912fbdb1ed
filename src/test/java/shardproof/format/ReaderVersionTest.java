package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.common.Json;

/** Any change of the reader's code forces a decision on its version, since a stricter rule need not bring a new message. */
class ReaderVersionTest {
    private static final String REVIEWED = "10 0d074e34611d";

    private static final List<String> FOLDERS = List.of("format", "row", "input/table", "input/delta", "input/iceberg");

    /** Its group has the literals. The rest are imports, comments and white space. */
    private static final Pattern LAYOUT = Pattern.compile(
            "(\"(?:[^\"\\\\\n]++|\\\\.)*+\"|'(?:[^'\\\\\n]++|\\\\.)*+')|(?m:^import .*)|//.*|(?s:/\\*.*?\\*/)|\\s");

    @Test
    void theReadersCodeIsThatWhichItsVersionWasChosenFor() throws IOException {
        Set<String> sources = new TreeSet<>();
        for (String folder : FOLDERS) {
            try (Stream<Path> files = Files.walk(Path.of("src/main/java/shardproof", folder))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    sources.add(codeOf(Files.readString(file)));
                }
            }
        }

        assertThat(ReaderVersion.CURRENT + " " + Json.sha256(sources).substring(0, 12))
                .as("The reader's code has changed. If it may now refuse, or read otherwise, what it passed before,"
                        + " raise ReaderVersion.CURRENT. In either case, then update REVIEWED")
                .isEqualTo(REVIEWED);
    }

    @Test
    void aConditionCountsAndACommentDoesNot() {
        assertThat(codeOf("if (a < b) fail(\"x // y\");"))
                .isEqualTo(codeOf("import a.B;\n/** It's so. */ if (a < b)\n  fail(\"x // y\"); // why"))
                .isNotEqualTo(codeOf("if (a <= b) fail(\"x // y\");"))
                .isNotEqualTo(codeOf("if (a < b) fail(\"x // z\");"));
    }

    private static String codeOf(String source) {
        return LAYOUT.matcher(source).replaceAll("$1");
    }
}
