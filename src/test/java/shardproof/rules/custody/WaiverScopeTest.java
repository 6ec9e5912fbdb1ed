package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.ShownRisks;
import tools.jackson.databind.node.ObjectNode;

/** No waiver that is given for one risk answers another, in its own gate or in a later one. */
class WaiverScopeTest {
    private static final String CERTIFICATE = "a statement";
    private static final Obligation OWED = Owings.owed(Owings.job("notes", ""), Obligation.Kind.RELEASE, 0);
    private static final Obligation LATER = Owings.owed(Owings.job("notes", ""), Obligation.Kind.RELEASE, 1);
    private static final Refusal AT_RISK = new Refusal(Code.RELEASED_ROWS_AT_RISK, "at risk; " + ActAdvice.WAIVE);

    @ParameterizedTest
    @EnumSource
    void aReasonAloneOrANameWithoutItsMarkAnswersNothing(Risk.Kind kind) {
        assertThat(refusal(List.of(), risk(kind))).isNotNull();
        assertThat(refusal(List.of(risk(kind).name()), risk(kind))).isNotNull();
    }

    @ParameterizedTest
    @EnumSource
    void aLabelAnswersJustItsRisk(Risk.Kind kind) {
        List<String> shown = shown(risk(kind));
        Waivers recorded = recorded(record -> record.waiving(Map.of(risk(kind).name(), List.of(OWED.id()))));
        assertThat(refusal(shown, risk(kind))).isNull();
        assertThat(recorded.cover(CERTIFICATE, risk(kind))).isTrue();
        for (Risk.Kind other : othersThan(kind)) {
            assertThat(refusal(shown, risk(other))).isNotNull();
            assertThat(refusal(shown, risk(kind), risk(other))).isNotNull();
            assertThat(recorded.cover(CERTIFICATE, risk(other))).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLabelAnswersNoFurtherObligationColumnOrLoss(Risk.Kind kind) {
        List<String> shown = shown(risk(kind));

        assertThat(refusal(shown, risk(kind), new Risk(kind, "", List.of(LATER), List.of(), AT_RISK)))
                .isNotNull();
        assertThat(refusal(shown, new Risk(kind, "", List.of(OWED), List.of("body"), AT_RISK)))
                .isNotNull();
        assertThat(refusal(shown, new Risk(kind, "", List.of(OWED), List.of(), AT_RISK, List.of("a2"))))
                .isNotNull();
        assertThat(refusal(shown, risk(kind), risk(kind))).isNull();
    }

    @Test
    void oneShardsRiskRefusesNoOther() {
        var scope = new WaiverScope("why", List.of());
        scope.add(1, risk(Risk.Kind.ACCEPTED_LOSS));

        assertThat(scope.refusal(1)).isNotNull();
        assertThat(scope.refusal(2)).isNull();
    }

    @Test
    void nothingIsAdvisedWhileARiskIsUnknown() {
        var outage =
                new Risk(Risk.Kind.LAST_COPY, "far", List.of(LATER), List.of(), new Refusal(Code.CREDENTIALS, "403"));

        Refusal refusal = requireNonNull(refusal(List.of(), risk(Risk.Kind.LAST_COPY), outage));

        assertThat(refusal.code()).isEqualTo(Code.CREDENTIALS);
        assertThat(refusal.reason()).doesNotContain(ActAdvice.WAIVE);
        assertThat(refusal(shown(outage), outage)).isNull();
    }

    @ParameterizedTest
    @EnumSource
    void aWaiverWithoutRisksKeepsWhatItCouldMean(Risk.Kind kind) {
        assertThat(recorded(record -> record).cover(CERTIFICATE, risk(kind)))
                .isEqualTo(kind == Risk.Kind.LAST_COPY || kind == Risk.Kind.ACCEPTED_LOSS);
    }

    @Test
    void oneListOfObligationsServesOnlyOneKindOfRisk() {
        Risk lastCopy = risk(Risk.Kind.LAST_COPY);

        assertThat(withOneList("last-copy:", "last-copy:other", "stolen-key").cover(CERTIFICATE, lastCopy))
                .isTrue();
        assertThat(withOneList("last-copy:", "silent-source:").cover(CERTIFICATE, lastCopy))
                .isFalse();
    }

    private static List<String> shown(Risk risk) {
        return List.of(ShownRisks.in(requireNonNull(refusal(List.of(), risk)).reason()));
    }

    private static @Nullable Refusal refusal(List<String> named, Risk... risks) {
        var scope = new WaiverScope("why", named);
        Stream.of(risks).forEach(risk -> scope.add(0, risk));
        return scope.refusal(0);
    }

    private static List<Risk.Kind> othersThan(Risk.Kind kind) {
        return Stream.of(Risk.Kind.values()).filter(other -> other != kind).toList();
    }

    /** All kinds concern the same obligation. */
    private static Risk risk(Risk.Kind kind) {
        return new Risk(kind, "", List.of(OWED), List.of(), AT_RISK);
    }

    /** As 0.9.0 recorded it. */
    private static Waivers withOneList(String... risks) {
        return recorded(record -> Json.MAPPER.treeToValue(
                Json.MAPPER.<ObjectNode>valueToTree(record).set("risks", Json.MAPPER.valueToTree(risks)),
                ActRecord.class));
    }

    private static Waivers recorded(UnaryOperator<ActRecord> naming) {
        Act act = ActRule.act(
                new ActRule.Decree("a1", Act.Type.WAIVE, "notes", "ann", "now", "why"),
                List.of(OWED),
                List.of(),
                List.of(CERTIFICATE));
        return new Waivers(List.of(act.stating(naming.apply(act.record()))), _ -> null);
    }
}
