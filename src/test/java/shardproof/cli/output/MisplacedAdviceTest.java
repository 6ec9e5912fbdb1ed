package shardproof.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.reconcile.Offender;

class MisplacedAdviceTest {
    @Test
    void onlyAnEqualCopyLetsAMisplacedSourceRowGo() {
        assertThat(detail(List.of("a"), Offender.Copy.EQUAL)).doesNotContain("keep");
        assertThat(detail(List.of("a"), Offender.Copy.ABSENT)).contains("keep this row");
        assertThat(detail(List.of("a"), null)).contains("keep this row");
        assertThat(detail(List.of(), null)).isEmpty();
    }

    private static String detail(List<String> sourceFiles, Offender.@Nullable Copy copy) {
        return StatusReport.detail(new Offender(
                Offender.Kind.MISPLACED,
                Map.of("id", "1"),
                sourceFiles,
                List.of(),
                copy,
                null,
                true,
                null,
                null,
                null));
    }
}
