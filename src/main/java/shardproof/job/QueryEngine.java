package shardproof.job;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.Stream;
import shardproof.common.BadInputException;

/** A query engine whose reading of tables is known. Job files and certificates hold these names. */
public enum QueryEngine {
    SPARK("spark"),
    DELTA_RS("delta-rs"),
    PYICEBERG("pyiceberg");

    private final String text;

    QueryEngine(String text) {
        this.text = text;
    }

    static QueryEngine parse(String text) {
        return Stream.of(values())
                .filter(each -> each.text.equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(
                        () -> new BadInputException("unknown engine '" + text + "': give one of " + List.of(values())));
    }

    @JsonValue
    @Override
    public String toString() {
        return text;
    }
}
