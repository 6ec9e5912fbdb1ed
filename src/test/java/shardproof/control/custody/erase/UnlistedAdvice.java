package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import shardproof.api.Reply;
import shardproof.api.Request;

/** The operator who lets a shard take new rows again, after an act has given rows up that no list has. */
public final class UnlistedAdvice {
    private static final Pattern ADVICE =
            Pattern.compile("erased on purpose; then run retire --id ([0-9a-f ]+) --reason");

    private UnlistedAdvice() {}

    /** The ids that a message says to retire. */
    public static List<String> idsIn(String message) {
        return ADVICE.matcher(message)
                .results()
                .flatMap(found -> List.of(found.group(1).split(" ", -1)).stream())
                .distinct()
                .toList();
    }

    /** Does as the warnings of an acceptance say, and returns it without those. */
    public static Reply.Acted follow(Reply.Acted acted, Function<Request.Retire, Reply.Acted> service) {
        acted.warnings().forEach(warning -> follow(warning, service));
        return new Reply.Acted(
                acted.code(),
                acted.refusal(),
                acted.act(),
                acted.signed(),
                acted.warnings().stream().filter(each -> idsIn(each).isEmpty()).toList());
    }

    public static void follow(String message, Function<Request.Retire, Reply.Acted> service) {
        List<String> ids = idsIn(message);
        if (!ids.isEmpty()) {
            assertThat(service.apply(new Request.Retire(null, List.of(), ids, "they may come back", false))
                            .refusal())
                    .isNull();
        }
    }
}
