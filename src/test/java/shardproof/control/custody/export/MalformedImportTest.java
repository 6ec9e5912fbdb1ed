package shardproof.control.custody.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.control.OnSite;

class MalformedImportTest extends OnSite {
    @ParameterizedTest
    @ValueSource(strings = {"null", "", "[]", "7", "{\"version\":2}", "{\"version\":2,\"context\":null}"})
    void whatIsNoExportIsTheCallersFault(String text) {
        assertThatThrownBy(() -> site.call(new Request.Import(text.getBytes(UTF_8))))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("the export is refused");
    }
}
