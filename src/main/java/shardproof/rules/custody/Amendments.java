package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.rules.Fill;

/** What later job files have added to an obligation's terms. It only grows, so no further edit or restore takes any of it back. */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Amendments(List<Fill> fills, List<Lifetime.Extension> extensions) {
    public static final Amendments NONE = new Amendments(List.of(), List.of());

    public Amendments {
        fills = List.copyOf(Objects.requireNonNullElse(fills, List.of()));
        extensions = List.copyOf(Objects.requireNonNullElse(extensions, List.of()));
    }

    public static Amendments of(Obligation obligation) {
        return Objects.requireNonNullElse(obligation.amendments(), NONE);
    }

    Amendments and(@Nullable Amendments other) {
        return other == null
                ? this
                : new Amendments(
                        Stream.concat(fills.stream(), other.fills.stream())
                                .distinct()
                                .toList(),
                        Stream.concat(extensions.stream(), other.extensions.stream())
                                .distinct()
                                .toList());
    }
}
