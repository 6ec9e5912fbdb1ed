package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.input.Inputs;
import shardproof.input.delta.EditableDelta;
import shardproof.input.iceberg.EditableIceberg;
import shardproof.input.table.EditableTable;

/** Only the rows of a table's current snapshot are selected, whatever its data files still hold. */
class TableErasureTest extends OnErasures {
    @ParameterizedTest
    @CsvSource({"iceberg,false", "iceberg,true", "delta,false", "delta,true"})
    void anErasureIsCarriedOutByDeletesThatChangeNoDataFile(String format, boolean live) throws Exception {
        EditableTable table = format.equals("iceberg")
                ? new EditableIceberg(site.path("table"))
                : new EditableDelta(site.path("table"));
        table.append(List.of(1L, 2L, 3L, 4L));
        table.append(List.of(5L, 6L));
        table.delete(2);
        Inputs.writeParquet(site.path("export/part.parquet"), EditableTable.query(List.of(1L, 3L, 4L, 5L, 6L)), "");
        site.write("job.yaml", """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: export/}
                archive: {path: table/, format: %s, live: %s}
                """.formatted(format, live));
        releaseAll();

        assertThat(erase(idsBefore(4)).rows()).isEqualTo(2);
        passes(2);
        table.delete(1);
        passes(1);
        table.delete(3);
        passes();
        table.delete(5);
        assertThat(damaged()).containsExactly("5 1 0");
        recorded(ask(matching("id", 5), true, false));
        table.compact();
        table.vacuum();
        passes();
    }
}
