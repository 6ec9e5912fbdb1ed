package shardproof.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.job.Locations;

class UrlsTest {
    @ParameterizedTest
    @CsvSource({
        "https://host:9000/a, https://host:9000/a",
        "http://ann:secret@host, http://***@host",
        "ann:se/cr@et@host:1, ***@host:1",
        "http://ann:sec?ret@host, http://***",
        "http://host/?password=se@cret, http://***",
        "jdbc:sqlserver://host;password=secret, jdbc:sqlserver://host;***"
    })
    void noSecretIsShown(String url, String shown) {
        assertThat(Urls.shown(url)).isEqualTo(shown);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "jdbc:postgresql://db/app?password=secret",
                " mysql://ann:secret@db/app",
                "URL=postgresql://ann:secret@db",
                "jdbc:oracle:thin:ann/secret@db"
            })
    void noUrlIsTakenForAFolder(String url) {
        assertThatThrownBy(() -> Locations.folder(url, Path.of("/")))
                .isInstanceOf(BadInputException.class)
                .hasMessageNotContaining("secret");
        assertThat(Locations.folder("absent/at=10:00", Path.of("/"))).isEqualTo("/absent/at=10:00/");
        assertThat(Locations.folder("s3a://bucket/from=http://host", Path.of("/")))
                .isEqualTo("s3://bucket/from=http://host/");
    }
}
