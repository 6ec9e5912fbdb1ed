package shardproof.generate;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;

/**
 * A column of a {@link TrainingTable}.
 *
 * @param fields one type, or those of a struct
 * @param distinct how many values each field takes
 */
record TrainingColumn(List<TrainingType> fields, boolean list, int distinct, int nullPercent) {
    private static final int LONGEST_LIST = 5;

    static TrainingColumn flat(TrainingType type, int distinct, int nullPercent) {
        return new TrainingColumn(List.of(type), false, distinct, nullPercent);
    }

    String jobType() {
        String element = isStruct()
                ? "struct<"
                        + join(field -> "f" + field + ": " + fields.get(field).name(), ", ") + ">"
                : fields.getFirst().name();
        return list ? "list<" + element + ">" : element;
    }

    /** The column in a Parquet schema. Each {@code variant} is one writer's choice of forms. */
    String declaration(String name, int variant) {
        String repetition = isRequired(variant) ? "required" : "optional";
        return list
                ? "%s group %s (LIST) { repeated group list { %s } }"
                        .formatted(repetition, name, element("optional", "element", variant))
                : element(repetition, name, variant);
    }

    /** Writes one row's value, which follows from {@code bits}, to the fields' writers from {@code first} on. */
    void write(long bits, int variant, ColumnWriter[] writers, int first) {
        int present = isRequired(variant) ? 0 : 1;
        int length = list ? Mix.below(Mix.of(bits, -1), LONGEST_LIST + 1) : 1;
        boolean isNull = Mix.below(Mix.of(bits, -2), 100) < nullPercent;
        int level = present + (list ? 2 : 0) + (isStruct() ? 1 : 0);
        for (int field = 0; field < fields.size(); field++) {
            ColumnWriter writer = writers[first + field];
            if (isNull || length == 0) {
                writer.writeNull(0, isNull ? 0 : present);
                continue;
            }
            for (int index = 0; index < length; index++) {
                long number = Mix.below(Mix.of(bits, index * fields.size() + field), distinct);
                if (nullPercent > 0 && level > present && number % 20 == 0) {
                    writer.writeNull(Math.min(index, 1), level - 1);
                } else {
                    write(writer, form(field, variant).value().apply(number), Math.min(index, 1), level);
                }
            }
        }
    }

    /** Writes the value of a given number, for a column of the key. */
    void writeKey(long number, int variant, ColumnWriter writer) {
        write(writer, form(0, variant).value().apply(number), 0, isRequired(variant) ? 0 : 1);
    }

    private static void write(ColumnWriter writer, Object value, int repetition, int level) {
        switch (value) {
            case Boolean flag -> writer.write(flag, repetition, level);
            case Integer number -> writer.write(number.intValue(), repetition, level);
            case Long number -> writer.write(number.longValue(), repetition, level);
            case Double number -> writer.write(number.doubleValue(), repetition, level);
            default -> writer.write((Binary) value, repetition, level);
        }
    }

    private String element(String repetition, String name, int variant) {
        return isStruct()
                ? "%s group %s { %s }"
                        .formatted(repetition, name, join(field -> leaf("optional", "f" + field, field, variant), " "))
                : leaf(repetition, name, 0, variant);
    }

    private String leaf(String repetition, String name, int field, int variant) {
        TrainingType.Form form = form(field, variant);
        return "%s %s %s %s;".formatted(repetition, form.physical(), name, form.annotation());
    }

    private TrainingType.Form form(int field, int variant) {
        List<TrainingType.Form> forms = fields.get(field).forms();
        return forms.get(variant % forms.size());
    }

    private String join(IntFunction<String> part, String separator) {
        return IntStream.range(0, fields.size()).mapToObj(part).collect(joining(separator));
    }

    private boolean isStruct() {
        return fields.size() > 1;
    }

    private boolean isRequired(int variant) {
        return nullPercent == 0 && variant % 5 < 2;
    }
}
