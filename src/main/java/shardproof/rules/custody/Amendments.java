package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.rules.Fill;

/**
 * What has been added to an obligation since the gate. It only grows, so no further edit or restore takes any of it back.
 *
 * @param fills from later job files, like {@code extensions}
 * @param doubts those that the acts in the ledger do not show
 * @param volumesRead whether {@code doubts} has those of all acts that 0.7.0 had shelved
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Amendments(
        List<Fill> fills,
        List<Lifetime.Extension> extensions,
        List<Doubt> doubts,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean volumesRead) {
    public static final Amendments NONE = new Amendments(List.of(), List.of());

    public Amendments {
        fills = List.copyOf(Objects.requireNonNullElse(fills, List.of()));
        extensions = List.copyOf(Objects.requireNonNullElse(extensions, List.of()));
        doubts = List.copyOf(Objects.requireNonNullElse(doubts, List.of()));
    }

    /** Those of a job file. */
    public Amendments(List<Fill> fills, List<Lifetime.Extension> extensions) {
        this(fills, extensions, List.of(), false);
    }

    static Amendments ofDoubts(List<Doubt> doubts) {
        return new Amendments(List.of(), List.of(), doubts, false);
    }

    /** What a reading of all shelved acts has found. */
    public static Amendments ofVolumes(List<Doubt> doubts) {
        return new Amendments(List.of(), List.of(), doubts, true);
    }

    public static Amendments of(Obligation obligation) {
        return Objects.requireNonNullElse(obligation.amendments(), NONE);
    }

    Amendments and(@Nullable Amendments other) {
        return other == null
                ? this
                : new Amendments(
                        both(fills, other.fills),
                        both(extensions, other.extensions),
                        both(doubts, other.doubts),
                        volumesRead || other.volumesRead);
    }

    /** Whether 0.7.0 has shelved acts that may be doubtful. */
    public boolean awaitsVolumes() {
        return standingDoubts().anyMatch(doubt -> doubt.sign() == Doubt.Sign.UNREAD);
    }

    Stream<Doubt> standingDoubts() {
        return doubts.stream().filter(doubt -> !volumesRead || doubt.sign() != Doubt.Sign.UNREAD);
    }

    private static <T> List<T> both(List<T> own, List<T> other) {
        return Stream.concat(own.stream(), other.stream()).distinct().toList();
    }
}
