package shardproof.control;

import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.api.Reply;
import shardproof.api.Request;

/** Reads the risks that a refusal names, as an operator does before a waiver. */
public final class ShownRisks {
    private static final Pattern RISK = Pattern.compile("(?:--|\\()risk ([\\w:/.-]*\\w)");

    private ShownRisks() {}

    public static String[] in(String refusal) {
        return RISK.matcher(refusal)
                .results()
                .map(risk -> risk.group(1))
                .distinct()
                .toArray(String[]::new);
    }

    public static String[] in(Reply.Checked checked) {
        return in(checked.outcomes().stream()
                .map(Reply.Outcome::refusal)
                .filter(Objects::nonNull)
                .collect(Collectors.joining(" ")));
    }

    /** The options of a command that waives them all. */
    public static Object[] options(String refusal, Object... others) {
        return Stream.concat(
                        Stream.of(others),
                        Stream.concat(
                                Stream.of("--waive=meant"),
                                Stream.of(in(refusal)).map(risk -> "--risk=" + risk)))
                .toArray();
    }

    /** Asks the gate, and then again with a waiver of what it has shown. */
    public static Reply.Checked waive(
            Function<Request.Check, Reply.Checked> gate, Request.Check request, String reason) {
        return gate.apply(request.withWaiver(reason, in(gate.apply(request))));
    }
}
