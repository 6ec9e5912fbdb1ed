package shardproof.input.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.store.WorkerFaultException;

class CatalogTokensTest {
    @TempDir
    private Path folder;

    @Test
    void aTokenGoesOnlyToItsOwnHostAndPort() throws IOException {
        String file = write("\uFEFF# catalogs\r\n\r\none.invalid first\r\nTwo.invalid:8181\tsecond\r\n");

        assertThat(CatalogTokens.headers(file, URI.create("https://one.invalid/v1")))
                .containsValue("Bearer first");
        assertThat(CatalogTokens.headers(file, URI.create("https://two.invalid:8181/")))
                .containsValue("Bearer second");
        assertThat(CatalogTokens.headers(file, URI.create("https://two.invalid/")))
                .isEmpty();
        assertThat(CatalogTokens.headers(null, URI.create("https://one.invalid/")))
                .isEmpty();
    }

    @Test
    void aWrongLineIsNamedAndNotQuoted() throws IOException {
        String file = write("secret\n");

        assertThatThrownBy(() -> CatalogTokens.headers(file, URI.create("https://one.invalid/")))
                .isInstanceOf(WorkerFaultException.class)
                .hasMessageContaining("line 1")
                .hasMessageNotContaining("secret");
    }

    private String write(String text) throws IOException {
        return Files.writeString(folder.resolve("tokens"), text).toString();
    }
}
