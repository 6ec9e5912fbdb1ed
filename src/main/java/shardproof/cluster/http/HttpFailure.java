package shardproof.cluster.http;

import org.jspecify.annotations.Nullable;
import shardproof.common.Code;

/** Ends an exchange with a status and a {@link Problem}. */
final class HttpFailure extends RuntimeException {
    private final int status;
    private final @Nullable Code code;

    HttpFailure(int status, String message) {
        this(status, null, message);
    }

    HttpFailure(int status, @Nullable Code code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    Problem problem() {
        return new Problem(String.valueOf(getMessage()), code);
    }

    int status() {
        return status;
    }
}
