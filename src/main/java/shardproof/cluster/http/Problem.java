package shardproof.cluster.http;

import org.jspecify.annotations.Nullable;
import shardproof.common.Code;

/** The body of every reply whose status is not 200. */
public record Problem(String error, @Nullable Code code) {
    /** The status with which a node says that it does not lead: Misdirected Request. */
    public static final int NOT_LEADER = 421;
}
