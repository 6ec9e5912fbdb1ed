package shardproof.cluster.http;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import shardproof.api.Request;
import shardproof.api.Route;

/** Where things are on a control node. Each kind of {@link Request} names its path with a {@link Route}. */
public final class Routes {
    public static final String HEALTH = "/health";
    public static final String METRICS = "/metrics";

    /** Like {@link #HEALTH}, but for holders of a credential, with the addresses of all control nodes. */
    public static final String NODE = "/v1/node";

    /**
     * A node that does not lead passes a request on, so that browsers and scripts may ask any node. With this header it
     * answers {@link Problem#NOT_LEADER} instead, and so no request is passed on twice.
     */
    static final String LEADER_ONLY_HEADER = "Shardproof-Leader-Only";

    /** Every reply gives its node's {@link Backend#epoch} in this. */
    static final String EPOCH_HEADER = "Shardproof-Epoch";

    /** Holds the name of a {@link Request.Named}. */
    static final String NAME_HEADER = "Idempotency-Key";

    /** Says whether any node still works on the request that came with the same {@link #EXCHANGE_HEADER}. */
    static final String EXCHANGE = "/v1/exchange";

    static final String EXCHANGE_HEADER = "Shardproof-Exchange";

    /** Where the leader asks another control node where it finds a job's folders. No client does. */
    public static final String VOTE = "/v1/vote";

    private static final String API = "/v1/";

    /**
     * Takes the place of {@link #API} in what shardproof itself posts, so that a node of another version finds no such path
     * and does nothing. Raise the number whenever a client would misread or pass over a part of another version's replies.
     */
    private static final String OWN_API = API + "client-3/";

    private Routes() {}

    static String asOwn(String path) {
        return OWN_API + path.substring(API.length());
    }

    /** Undoes {@link #asOwn}, and leaves any other path as it is. */
    static String plain(String path) {
        return path.startsWith(OWN_API) ? API + path.substring(OWN_API.length()) : path;
    }

    public static String path(Class<?> requestType) {
        return requestType.getAnnotation(Route.class).value();
    }

    public static List<Class<?>> requestTypes() {
        return leaves(Request.class)
                .filter(type -> type.isAnnotationPresent(Route.class))
                .distinct()
                .toList();
    }

    private static Stream<Class<?>> leaves(Class<?> type) {
        return type.isSealed() ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Routes::leaves) : Stream.of(type);
    }
}
