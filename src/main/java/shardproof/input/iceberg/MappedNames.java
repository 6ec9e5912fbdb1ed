package shardproof.input.iceberg;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;
import org.jspecify.annotations.Nullable;
import shardproof.format.TableField;

/**
 * The values that a table's name mapping knows beside the compared ones. A file is told only of those that it may hold, so that
 * a new column of the table changes no file's identity.
 */
final class MappedNames {
    /** {@code unmeasured} means that the manifests may not show which files have it, as for a dropped column. */
    private record Leaf(Integer id, List<String> path, boolean unmeasured) {}

    private final List<Leaf> others = new ArrayList<>();
    private final Set<Integer> compared = new HashSet<>();
    private final TableMetadata table;

    MappedNames(TableMetadata table, @Nullable NameMapping mapping, List<TableField> fields) {
        this.table = table;
        if (mapping != null) {
            fields.forEach(this::addCompared);
            addOthers(
                    mapping.asMappedFields(),
                    List.of(),
                    MetricsConfig.from(table.properties(), table.schema(), table.sortOrder()));
        }
    }

    List<List<String>> of(DataFile file) {
        Map<Integer, Long> sizes = others.isEmpty() ? null : file.columnSizes();
        return others.stream()
                .filter(leaf -> sizes == null || sizes.isEmpty() || leaf.unmeasured || sizes.containsKey(leaf.id))
                .map(Leaf::path)
                .toList();
    }

    private void addCompared(TableField field) {
        compared.add(field.id());
        field.children().forEach(this::addCompared);
    }

    private void addOthers(MappedFields fields, List<String> above, MetricsConfig metrics) {
        for (MappedField field : fields.fields()) {
            for (String name : field.names().stream().sorted().toList()) {
                List<String> path =
                        ImmutableList.<String>builder().addAll(above).add(name).build();
                if (field.nestedMapping() != null && field.nestedMapping().size() > 0) {
                    addOthers(field.nestedMapping(), path, metrics);
                } else if (field.id() != null && !compared.contains(field.id())) {
                    String column = table.schema().findColumnName(field.id());
                    boolean unmeasured = column == null || metrics.columnMode(column) instanceof MetricsModes.None;
                    others.add(new Leaf(field.id(), path, unmeasured));
                }
            }
        }
    }
}
