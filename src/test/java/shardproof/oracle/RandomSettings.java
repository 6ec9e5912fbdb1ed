package shardproof.oracle;

import java.util.List;
import java.util.stream.Stream;

/** A random job's optional settings. About half of the jobs have none. */
final class RandomSettings {
    static final String UNCOMPARED = "_loaded";
    static final String SKIPPED = "_committed_";

    final List<Field> optional;
    final RandomColumns columns;
    final boolean uncompared;
    final boolean skip;
    final boolean wildcard;

    /** Null without a range. Either bound may be null too. */
    final Field rangeField;

    final Object from;
    final Object before;

    final boolean live;

    RandomSettings(Dice dice, List<Field> fields, List<Field> key, List<Field> pathFields) {
        boolean any = dice.nextBoolean();
        List<Field> ordered = fields.stream()
                .filter(field -> List.of(Type.INT, Type.DATE, Type.TIMESTAMP).contains(field.type()))
                .toList();
        Field field = any && !ordered.isEmpty() && !dice.oneIn(3) ? dice.pick(ordered) : null;
        // The bounds are drawn as the values are, so rows often lie exactly on one.
        List<Object> bounds = field == null
                ? List.of()
                : Stream.generate(field.values())
                        .limit(2)
                        .filter(value -> value != null)
                        .distinct()
                        .sorted((left, right) -> Type.position(left).compareTo(Type.position(right)))
                        .toList();
        boolean lowerOnly = dice.nextBoolean();
        boolean both = bounds.size() == 2 && dice.nextBoolean();
        rangeField = bounds.isEmpty() ? null : field;
        from = !bounds.isEmpty() && (both || lowerOnly) ? bounds.getFirst() : null;
        before = !bounds.isEmpty() && (both || !lowerOnly) ? bounds.getLast() : null;

        optional = fields.stream()
                .filter(each -> any && !key.contains(each) && !pathFields.contains(each) && !each.equals(rangeField))
                .filter(_ -> dice.nextBoolean())
                .toList();
        List<Field> placing = Stream.concat(key.stream(), pathFields.stream()).toList();
        List<Field> free = fields.stream()
                .filter(each -> any && !placing.contains(each) && !optional.contains(each) && !each.equals(rangeField))
                .toList();
        columns = new RandomColumns(dice, any ? fields : List.of(), placing, free);
        uncompared = any && dice.nextBoolean();
        skip = any && dice.nextBoolean();
        wildcard = any && dice.nextBoolean();
        live = any && dice.nextBoolean();
    }

    /** What follows the path in a side's section of the job file. */
    String ofSide(boolean inSource) {
        return columns.of(inSource).inJobFile()
                + (uncompared ? ", uncompared: [" + UNCOMPARED + "]" : "")
                + (skip ? ", skip: ['" + SKIPPED + "*']" : "")
                + (live && !inSource ? ", live: true" : "");
    }

    /** The lines at the top level of the job file. */
    String ofJob() {
        String range = rangeField == null
                ? ""
                : "range: {column: " + rangeField.name()
                        + (from == null ? "" : ", from: '" + Type.text(from) + "'")
                        + (before == null ? "" : ", before: '" + Type.text(before) + "'") + "}\n";
        return range + columns.inJobFile() + "optional: "
                + optional.stream().map(Field::name).toList() + "\n";
    }
}
