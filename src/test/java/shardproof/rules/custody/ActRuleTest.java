package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.certificate.ActRecord;
import shardproof.certificate.BadEvidenceException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.rules.custody.Obligation.Kind;
import shardproof.rules.custody.Obligation.State;
import shardproof.store.Place;
import tools.jackson.databind.JsonNode;

class ActRuleTest {
    private static final Job JOB = Owings.job("notes", "");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            WITHDRAW | CERTIFICATE CHECK RELEASE       | CERTIFICATE CHECK |
            WITHDRAW | CHECK:BLANK                     | CHECK             |
            WITHDRAW | CHECK:UNPROVED                  | CHECK             |
            WITHDRAW | RELEASE                         |                   | OBLIGATION_RELEASED
            WITHDRAW | CHECK:WITHDRAWN RELEASE         |                   | OBLIGATION_RELEASED
            WITHDRAW | CHECK:WITHDRAWN RELEASE:RETIRED |                   | NOTHING_OWED
            RETIRE   | CERTIFICATE RELEASE:UNPROVED    | CERTIFICATE RELEASE |
            RETIRE   | CHECK:WITHDRAWN RELEASE         | RELEASE           |
            RETIRE   | RELEASE:RETIRED                 |                   | NOTHING_OWED
            RETIRE   |                                 |                   | NOTHING_OWED
            """)
    void whatAnActEnds(Act.Type type, @Nullable String chosen, @Nullable String ended, @Nullable Code code) {
        ActRule.Ending ending = ActRule.end(type, obligations(chosen));

        assertThat(ending.ended())
                .map(Obligation::kind)
                .isEqualTo(obligations(ended).stream().map(Obligation::kind).toList());
        assertThat(ending.refusal() == null ? null : ending.refusal().code()).isEqualTo(code);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                                      | true  |
            CERTIFICATE               | true  |
            CERTIFICATE               | false | notes-certificate-0
            CERTIFICATE CHECK         | true  | notes-check-0
            CERTIFICATE CHECK RELEASE | false | notes-release-0
            """)
    void whichJobIsForgotten(@Nullable String open, boolean filesAreThere, @Nullable String named) {
        String refusal = ActRule.forgetRefusal(
                obligations(open), filesAreThere ? Map.of() : Map.of("notes-certificate-0", "a file is gone"));

        if (named == null) {
            assertThat(refusal).isNull();
        } else {
            assertThat(refusal).contains(named);
        }
    }

    @ParameterizedTest
    @CsvSource({"s3://b/, amazon, true", "s3://b/, , false", "/data/, , true", "/data/, / (ext4), true"})
    void onlyItsOwnStoreShowsThatACertificatesFilesAreThere(String path, @Nullable String then, boolean shows)
            throws IOException {
        JsonNode envelope =
                Json.MAPPER.readTree(Resources.toByteArray(Resources.getResource("format-5/certificate.json")));
        JsonNode statement = Json.MAPPER.readTree(envelope.get("payload").binaryValue());
        if (then != null) {
            statement.withArray("/predicate/sourceAt").add(then);
        }

        assertThat(ActRule.certifiedPlaces(path, statement.toString()))
                .isEqualTo(Optional.of(Stream.ofNullable(then).map(Place::new).toList())
                        .filter(_ -> shows));
    }

    @Test
    void aRecordCountsTheRowsOfACertificateAndItsReleaseOnce() throws BadEvidenceException {
        List<Obligation> ended = List.of(
                Owings.owed(JOB, Kind.CERTIFICATE, 0),
                Owings.owed(JOB, Kind.RELEASE, 0),
                Owings.owed(JOB, Kind.RELEASE, 1));

        Act act = ActRule.ending(new ActRule.Decree("a1", Act.Type.RETIRE, "notes", "ann", "now", "expired"), ended);

        List<String> ids = List.of("notes-certificate-0", "notes-release-0", "notes-release-1");
        assertThat(act.obligations()).isEqualTo(ids);
        assertThat(act.statement()).contains("\"urn:shardproof:act:v1\"");
        assertThat(ActRecord.parse(act.statement()))
                .isEqualTo(new ActRecord(
                        "a1",
                        "notes",
                        "ann",
                        "now",
                        "retire",
                        "expired",
                        ids,
                        List.of("id", "year", "body"),
                        12,
                        null,
                        null,
                        List.of(),
                        List.of(),
                        List.of(),
                        Map.of()));
    }

    /** Each word is a kind, and perhaps a colon and a state. */
    private static List<Obligation> obligations(@Nullable String words) {
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(Strings.nullToEmpty(words))
                .map(word -> Splitter.on(':').splitToList(word))
                .map(parts -> Owings.owed(JOB, Kind.valueOf(parts.getFirst()), 0)
                        .with(parts.size() == 1 ? State.PROVED : State.valueOf(parts.getLast())))
                .toList();
    }
}
