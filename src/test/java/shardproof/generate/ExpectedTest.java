package shardproof.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.reconcile.Offender;

class ExpectedTest {
    private final GeneratorOptions oneShard = GeneratorOptions.of("unused", 1500, 1, 1, 3);
    private final Rows rows = new Rows(oneShard.table(), FileLayout.DEFAULT);

    @Test
    void namesEachWayInWhichAnAnswerIsWrong() {
        Expected expected = expected(new Damage(1, List.of(Corruption.Kind.MISSING), false));
        Map<String, String> key = expected.corruptions().getFirst().keys().getFirst();
        Offender right = offender(Offender.Kind.MISSING, key);

        assertThat(differences(expected, 1499, List.of(right))).isEmpty();
        assertThat(differences(expected, 1500, List.of(right)))
                .containsExactly("shard 0: expected archiveRows to be 1499, got 1500");
        assertThat(differences(expected, 1499, List.of())).containsExactly("shard 0: expected MISMATCH, got VERIFIED");
        assertThat(differences(expected, 1499, List.of(right, right)))
                .singleElement()
                .asString()
                .contains("wrongly lists missing");
        assertThat(differences(expected, 1499, List.of(offender(Offender.Kind.EXTRA, key))))
                .hasSize(2)
                .anyMatch(line -> line.contains("does not list missing"));
        assertThat(expected.differences(FilesAnswer.status(List.of()))).containsExactly("expected 1 shards, got 0");
    }

    @Test
    void whenEveryRowIsAlteredTheListedKeysMustBeDistinctRowsOfTheShard() {
        Expected expected = expected(Damage.EVERY_ROW);
        List<Offender> all = LongStream.range(0, 1500)
                .mapToObj(index -> offender(
                        Offender.Kind.ALTERED, rows.row(new RowId(1, index)).key()))
                .toList();
        Row first = rows.row(new RowId(1, 0));
        Row ofAnotherSeed =
                new Rows(GeneratorOptions.of("unused", 1500, 1, 1, 4).table(), FileLayout.DEFAULT).row(new RowId(1, 0));

        assertThat(differences(expected, 1500, all)).isEmpty();
        assertThat(differences(expected, 1500, all.reversed())).isEmpty();
        assertThat(differences(expected, 1500, all.subList(0, 999))).hasSize(2);
        for (Offender wrong : List.of(
                all.get(1),
                offender(Offender.Kind.MISSING, first.key()),
                offender(Offender.Kind.ALTERED, first.withRevision(17).key()),
                offender(Offender.Kind.ALTERED, ofAnotherSeed.key()),
                offender(Offender.Kind.ALTERED, Map.of()))) {
            List<Offender> listed = new ArrayList<>(all);
            listed.set(0, wrong);
            assertThat(differences(expected, 1500, listed))
                    .singleElement()
                    .asString()
                    .contains("wrongly lists");
        }
    }

    @Test
    void anotherFileIsRefusedByName(@TempDir Path folder) throws Exception {
        Path file = Files.writeString(folder.resolve("expected.json"), "name: x");

        assertThatThrownBy(() -> Expected.read(file))
                .isInstanceOf(BadInputException.class)
                .hasMessageStartingWith(file.toString());
    }

    private Expected expected(Damage damage) {
        return Injector.plan(oneShard.with(damage), rows).expected();
    }

    private static List<String> differences(Expected expected, long archiveRows, List<Offender> offenders) {
        ShardStatus shard = FilesAnswer.shard(0, 1500, archiveRows, offenders);
        return expected.differences(FilesAnswer.status(List.of(shard)));
    }

    private static Offender offender(Offender.Kind kind, Map<String, String> key) {
        return new Offender(kind, key, List.of(), List.of());
    }
}
