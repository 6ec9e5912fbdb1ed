package shardproof.job;

import static java.util.Collections.disjoint;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import shardproof.row.Column;

/**
 * Where a job finds a column of its archive.
 *
 * @param slots the placeholders that give its value, which any value in the files must equal
 * @param stored its names in the files, or the numbers of its fields if they have no header
 */
record ColumnPlace(Set<PathPattern.Slot> slots, List<String> stored) {
    /** {@code compared} is empty if the job leaves the column out. */
    static ColumnPlace of(Job job, Optional<Column> compared, List<String> namesInFiles) {
        List<String> fields = CsvDialect.fieldsOf(job.archiveSettings());
        return new ColumnPlace(
                compared.map(PathPattern.archive(job)::slotsOf).orElse(Set.of()),
                fields.isEmpty()
                        ? namesInFiles
                        : namesInFiles.stream()
                                .filter(fields::contains)
                                .map(name -> String.valueOf(fields.indexOf(name)))
                                .toList());
    }

    /** False if either takes its values from a folder, and the other from a place that need not agree with that folder. */
    boolean mayBe(ColumnPlace other) {
        if (slots.isEmpty()) {
            return other.slots.isEmpty() || other.mayBe(this);
        }
        return other.slots.isEmpty()
                ? other.stored.isEmpty() || !disjoint(stored, other.stored)
                : !disjoint(slots, other.slots);
    }
}
