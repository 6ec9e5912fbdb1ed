package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.job.DatabaseUrl;
import shardproof.job.DatabaseUrl.SslMode;
import shardproof.job.Engine;

/** No test here connects to anything. */
class DatabaseUrlTest {
    @TempDir
    Path root;

    @Test
    void verifiesTheServerByDefault() {
        assertThat(DatabaseUrl.parse("postgresql://me%40corp@shard_1.db.example/a+b%2Fc"))
                .isEqualTo(new DatabaseUrl(
                        Engine.POSTGRESQL, "me@corp", "shard_1.db.example", 5432, "a+b/c", SslMode.VERIFY_FULL, null));
        assertThat(DatabaseUrl.parse("mysql://me@[::1]/app?sslmode=verify-ca&sslrootcert=/etc/ca.pem"))
                .isEqualTo(new DatabaseUrl(Engine.MYSQL, "me", "[::1]", 3306, "app", SslMode.VERIFY_CA, "/etc/ca.pem"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgresql://me:s3cret@db.example/app",
                "postgresql://me:s3cret/x@db.example/app",
                "postgresql://me:s3cret@x@db.example/app",
                "postgresql://me:1/s3cret@db.example",
                "mysql://me@db.example/app?password=s3cret",
                "mysql://me@db.example/app?s3cret",
                "mysql://me@db.example/app?allowLocalInfile=s3cret",
                "mysql://me@db.example/app?sslmode=s3cret",
                "mysql://me@db.example/s3cret%",
                "host=db.example password=s3cret",
                "postgresql://db.example/app",
                "postgresql://me@db.example:70000/app",
                "postgresql://me@a.example,b.example/app",
                "postgresql://me@db.example/app%00options",
                "postgresql://me@db.example/app?sslmode=prefer",
                "postgresql://me@db.example/app?sslmode=require&sslrootcert=ca.pem",
                "postgresql://me@db.example/app?sslmode=verify-full&sslmode=disable"
            })
    void refusesAnyOtherFormWithoutQuotingIt(String url) {
        assertThatThrownBy(() -> DatabaseUrl.parse(url))
                .isInstanceOf(BadInputException.class)
                .hasNoCause()
                .hasMessageNotContaining("s3cret");
    }

    @Test
    void theFirstMatchingLineGivesThePassword() throws IOException {
        Path file = Files.writeString(root.resolve(".pgpass"), """
                \uFEFFdb.example:5432:app:me:first\r
                #db.example:5432:other:me:comment\r
                db.example:5432:\\*:me:star\r
                db.example:5432\r
                \\:\\:1:*:*:me:six\r
                *:*:*:me:a\\:b\\\\c \r
                """);
        Map<String, String> named = Map.of("PGPASSFILE", file.toString());

        assertThat(find("postgresql://me@db.example/app", named)).isEqualTo("first");
        assertThat(find("postgresql://me@db.example/other", named)).isEqualTo("a:b\\c ");
        assertThat(find("postgresql://me@[::1]/app", Map.of("HOME", root.toString())))
                .isEqualTo("six");
        assertThat(find("postgresql://you@db.example/app", named)).isNull();
        assertThat(find("mysql://me@db.example/app", named)).isNull();
        assertThat(find("mysql://me@db.example/app", Map.of("SHARDPROOF_MYSQL_PASSFILE", file.toString())))
                .isEqualTo("a:b\\c ");
    }

    @Test
    void anUnreadablePasswordFileIsNamed() throws IOException {
        Path file = Files.write(root.resolve("passwords"), new byte[] {(byte) 0xff, (byte) 0xfe});
        for (Path path : new Path[] {file, root.resolve("absent")}) {
            assertThat(OnDatabase.assertRefused(
                            Code.CREDENTIALS,
                            () -> find("postgresql://me@db.example/app", Map.of("PGPASSFILE", path.toString()))))
                    .contains(path.toString());
        }
    }

    private static String find(String url, Map<String, String> environment) throws IOException {
        return PasswordFile.find(DatabaseUrl.parse(url), environment);
    }
}
