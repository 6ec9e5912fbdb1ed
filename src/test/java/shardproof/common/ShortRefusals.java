package shardproof.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.cli.AdvisedActs;

/** Holds each refusal that a test meets to the rules that it has one or two sentences, and that its advice can be run. */
public final class ShortRefusals {
    /** A reason may give the faults of several files, or quote each piece of advice on a list of keys. */
    private static final Pattern NEXT_FINDING = Pattern.compile("; (?=/|s3://)|\\. Also, ");

    private static final Pattern NEXT_SENTENCE = Pattern.compile("\\. (?=[A-Z])");

    private ShortRefusals() {}

    public static void check(@Nullable Code code, @Nullable String reason) {
        if (code != null && reason != null) {
            AdvisedActs.check(reason);
            NEXT_FINDING
                    .splitAsStream(reason)
                    .forEach(finding -> assertThat(NEXT_SENTENCE.splitAsStream(finding))
                            .as("the sentences of a refusal with the code %s", code)
                            .hasSizeLessThanOrEqualTo(2));
        }
    }
}
