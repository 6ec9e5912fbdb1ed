package shardproof.format.parquet;

import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/**
 * A node of a file's schema: a group of fields, or a leaf, which has values.
 *
 * @param definition the definition level from which the field is present
 * @param repetition how many repeated fields the path to it has, itself included
 * @param firstLeaf the leaves below it are those from this one to before {@code endLeaf}, in the file's order
 */
record Field(SchemaElement element, int definition, int repetition, int firstLeaf, int endLeaf, List<Field> children) {
    String name() {
        return element.name;
    }

    /** Whether it is the same one of a group's fields. */
    boolean isAt(Field sibling) {
        return name().equals(sibling.name());
    }

    boolean isLeaf() {
        return children.isEmpty() && endLeaf > firstLeaf;
    }

    boolean isRepeated() {
        return element.repetition_type == FieldRepetitionType.REPEATED;
    }

    boolean isList() {
        return element.isSetLogicalType()
                ? element.logicalType.isSetLIST()
                : element.converted_type == ConvertedType.LIST;
    }

    /** Old writers put MAP_KEY_VALUE where MAP belongs. */
    boolean isMap() {
        return (element.isSetLogicalType() && element.logicalType.isSetMAP())
                || element.converted_type == ConvertedType.MAP
                || element.converted_type == ConvertedType.MAP_KEY_VALUE;
    }
}
