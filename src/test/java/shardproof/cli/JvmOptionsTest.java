package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.common.VectorChoice;

/** The JVM ignores a pattern that matches nothing, so a renamed method would only become slow. */
class JvmOptionsTest {
    @Test
    void everyCompilerPatternNamesAMethod() throws Exception {
        VectorChoice.loadModule();
        List<MatchResult> patterns = Pattern.compile("CompileCommand=\\w+,([^:]+)::([^,\\s]+)")
                .matcher(Files.readString(Path.of("src/main/jvm.options")))
                .results()
                .toList();
        List<String> classes = Stream.concat(
                        ClassPath.from(getClass().getClassLoader()).getAllClasses().stream()
                                .map(ClassPath.ClassInfo::getName),
                        Stream.of(
                                "java.lang.classfile.CodeBuilder",
                                "com.sun.crypto.provider.ElectronicCodeBook",
                                "sun.security.provider.DigestBase",
                                "sun.security.provider.SHA2",
                                "jdk.internal.misc.ScopedMemoryAccess"))
                .filter(name -> !name.endsWith("Test"))
                .toList();

        assertThat(patterns).isNotEmpty();
        for (MatchResult pattern : patterns) {
            assertThat(classes.stream()
                            .filter(glob(pattern.group(1)))
                            .flatMap(JvmOptionsTest::methods)
                            .anyMatch(glob(pattern.group(2))))
                    .as(pattern.group())
                    .isTrue();
        }
    }

    private static Predicate<String> glob(String pattern) {
        return Pattern.compile(pattern.replace("*", ".*")).asMatchPredicate();
    }

    private static Stream<String> methods(String type) {
        try {
            return Stream.of(Class.forName(type).getDeclaredMethods()).map(Method::getName);
        } catch (ClassNotFoundException e) {
            throw new AssertionError(e);
        }
    }
}
