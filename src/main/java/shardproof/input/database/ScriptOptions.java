package shardproof.input.database;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/**
 * Which {@link GuardScript} an operator asks for.
 *
 * @param allow the publications, replication slots and event triggers that the script may set off, sorted
 */
public record ScriptOptions(
        Action action, @JsonInclude(NON_EMPTY) List<String> allow) {

    /** How the rows go. */
    public enum Action {
        DELETE,
        DROP;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public ScriptOptions {
        requireNonNull(action, "a script needs an action");
        allow = requireNonNullElse(allow, List.<String>of()).stream()
                .distinct()
                .sorted()
                .toList();
    }
}
