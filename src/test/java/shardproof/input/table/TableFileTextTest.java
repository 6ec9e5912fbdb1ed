package shardproof.input.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.common.Json;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.input.Split;
import shardproof.job.TableSettings;
import shardproof.row.ColumnType;

class TableFileTextTest {
    private final Random random = new Random(1);

    @Test
    void theTextIsTheMappersAndParsesBack() {
        var text = new TableFileText();
        List<TableBinding> bindings = Stream.generate(
                        () -> new TableBinding(TableSettings.Format.DELTA, TableBinding.Match.IDS, some(this::field)))
                .limit(6)
                .toList();
        for (int round = 0; round < 3000; round++) {
            var file = new TableFile(
                    oneOf("", "\"id\""),
                    bindings.get(round / 600 + random.nextInt(2)),
                    count(),
                    oneOf(null, "Oj+/AA==", "A".repeat(40_000)),
                    some(this::claim),
                    some(() -> new Flaw(name(), Misreading.EMPTY_PARTITION)),
                    oneOf(null, new Uncompared(some(this::field), some(this::claim))));

            Split split = text.toSplit(TableFolder.named("/t/a", 1), file);

            assertThat(split.details()).isEqualTo(Json.MAPPER.writeValueAsString(file));
            assertThat(TableFile.of(split)).isEqualTo(file);
        }
    }

    private TableField field() {
        return new TableField(
                name(), random.nextInt(3), some(this::name), ColumnType.INT, 64, 0, oneOf(null, "00"), List.of());
    }

    private FieldClaim claim() {
        return new FieldClaim(
                oneOf(List.of(name()), List.of(name(), name())),
                oneOf(null, "0aff"),
                oneOf(null, "1b"),
                count(),
                count(),
                count(),
                some(() -> new FieldClaim.Partition(name(), "00")));
    }

    private String name() {
        return oneOf("id", "", "]},\"records\":", "é😀\\\n/");
    }

    private Long count() {
        return oneOf(null, 0L, random.nextLong());
    }

    private <T> List<T> some(Supplier<T> one) {
        return Stream.generate(one).limit(random.nextInt(3)).toList();
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
