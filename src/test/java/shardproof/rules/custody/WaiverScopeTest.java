package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.certificate.ActRecord;
import shardproof.certificate.BadEvidenceException;
import shardproof.common.Code;
import shardproof.common.Refusal;

/** No waiver that is given for one risk answers another, in its own gate or in a later one. */
class WaiverScopeTest {
    private static final String CERTIFICATE = "a statement";
    private static final Obligation OWED = Owings.owed(Owings.job("notes", ""), Obligation.Kind.RELEASE, 0);
    private static final Waivers NONE = new Waivers(List.of(), _ -> null);

    @ParameterizedTest
    @EnumSource
    void aReasonAloneAnswersOneKindOfRiskAndNoSilentSourceOrSharedCopy(Risk.Kind kind) throws BadEvidenceException {
        boolean needsNoName = kind != Risk.Kind.SILENT_SOURCE && kind != Risk.Kind.SHARED_COPY;
        assertThat(passes(new WaiverScope("why", List.of(), NONE), kind)).isEqualTo(needsNoName);
        for (Risk.Kind other : othersThan(kind)) {
            assertThat(passes(new WaiverScope("why", List.of(), NONE), kind, other))
                    .isFalse();
            assertThat(passes(
                            new WaiverScope(
                                    "why", List.of(), recorded(risk(other).name())),
                            kind))
                    .isFalse();
            assertThat(passes(
                            new WaiverScope(
                                    "new", List.of(), recorded(risk(other).name())),
                            kind))
                    .isEqualTo(needsNoName);
        }
    }

    @Test
    void theKindsOfAllShardsCount() {
        var scope = new WaiverScope("why", List.of(), NONE);
        scope.add(1, risk(Risk.Kind.ACCEPTED_LOSS));

        assertThat(passes(scope, Risk.Kind.LAST_COPY)).isFalse();
        assertThat(scope.refusal(2)).isNull();
    }

    @ParameterizedTest
    @EnumSource
    void aNameAnswersJustItsRisk(Risk.Kind kind) throws BadEvidenceException {
        String name = risk(kind).name();
        assertThat(passes(new WaiverScope("why", List.of(name), NONE), kind)).isTrue();
        assertThat(recorded(name).cover(CERTIFICATE, risk(kind))).isTrue();
        for (Risk.Kind other : othersThan(kind)) {
            assertThat(passes(new WaiverScope("why", List.of(name), NONE), other))
                    .isFalse();
            assertThat(recorded(name).cover(CERTIFICATE, risk(other))).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aWaiverOfAnEarlierVersionKeepsWhatItCouldMean(Risk.Kind kind) throws BadEvidenceException {
        assertThat(recorded().cover(CERTIFICATE, risk(kind)))
                .isEqualTo(kind == Risk.Kind.LAST_COPY || kind == Risk.Kind.ACCEPTED_LOSS);
    }

    private static boolean passes(WaiverScope scope, Risk.Kind... kinds) {
        Stream.of(kinds).forEach(kind -> scope.add(0, risk(kind)));
        return scope.refusal(0) == null;
    }

    private static List<Risk.Kind> othersThan(Risk.Kind kind) {
        return Stream.of(Risk.Kind.values()).filter(other -> other != kind).toList();
    }

    /** All kinds concern the same obligation. */
    private static Risk risk(Risk.Kind kind) {
        return new Risk(kind, "", List.of(OWED), List.of(), new Refusal(Code.RELEASED_ROWS_AT_RISK, "at risk"));
    }

    private static Waivers recorded(String... risks) throws BadEvidenceException {
        Act act = ActRule.act(
                new ActRule.Decree("a1", Act.Type.WAIVE, "notes", "ann", "now", "why"),
                List.of(OWED),
                List.of(),
                List.of(CERTIFICATE));
        return new Waivers(List.of(act.stating(ActRecord.parse(act.statement()).waiving(List.of(risks)))), _ -> null);
    }
}
