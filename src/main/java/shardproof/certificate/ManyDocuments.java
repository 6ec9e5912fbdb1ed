package shardproof.certificate;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks many signed documents on all cores, since each signature takes a millisecond. */
public final class ManyDocuments {
    private ManyDocuments() {}

    public interface Check<T, R> {
        R apply(T document) throws BadEvidenceException;
    }

    private record Checked<R>(@Nullable R result, @Nullable BadEvidenceException fault) {}

    /** Returns the results in order, or throws the first fault in that order. */
    public static <T, R> List<R> check(List<T> documents, Check<T, R> check) throws BadEvidenceException {
        List<R> results = new ArrayList<>();
        for (Checked<R> each : documents.parallelStream()
                .map(document -> attempt(document, check))
                .toList()) {
            if (each.fault() != null) {
                throw each.fault();
            }
            results.add(Objects.requireNonNull(each.result()));
        }
        return results;
    }

    private static <T, R> Checked<R> attempt(T document, Check<T, R> check) {
        try {
            return new Checked<>(check.apply(document), null);
        } catch (BadEvidenceException e) {
            return new Checked<>(null, e);
        }
    }
}
