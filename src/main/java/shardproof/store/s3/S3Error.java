package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import shardproof.common.Code;
import shardproof.store.NoSuchBucketException;
import shardproof.store.WorkerFaultException;
import shardproof.store.s3.HttpTransport.Response;

/** An answer of S3 other than success, and what kind of trouble it stands for. */
record S3Error(int status, String code, String message, Optional<String> region) {
    private static final int SEARCHED_BYTES = 8 << 10;
    private static final Set<String> PASSING_CODES = Set.of(
            "RequestTimeout",
            "IncompleteBody",
            "ClientDisconnect",
            "BadDigest",
            "XAmzContentChecksumMismatch",
            "OperationAborted");
    private static final Set<String> THROTTLING_CODES =
            Set.of("SlowDown", "RequestLimitExceeded", "TooManyRequests", "TooManyRequestsException");
    private static final Set<String> WRONG_KEYS_CODES = Set.of(
            "InvalidAccessKeyId",
            "SignatureDoesNotMatch",
            "InvalidToken",
            "InvalidTokenId",
            "InvalidSecurity",
            "UserSuspended");

    /** A lasting answer that has no exception of its own. */
    static final class Rejected extends IOException {
        private final int status;
        private final String code;

        private Rejected(S3Path path, S3Error error, String advice) {
            super(
                    path + ": " + error.cause() + advice,
                    error.status == 403 ? new AccessDeniedException(path.toString()) : null);
            status = error.status;
            code = error.code;
        }

        /** The object is not of the version or size that the request named. */
        boolean isOtherVersion() {
            return status == 412 || status == 416;
        }

        boolean isDenied() {
            return code.equals("AccessDenied");
        }

        boolean isNotImplemented() {
            return status == 501;
        }

        int status() {
            return status;
        }

        String code() {
            return code;
        }
    }

    static S3Error of(Response response) {
        Optional<String> region = response.header("x-amz-bucket-region")
                .or(() -> Optional.of(element(response, "Region")))
                .filter(name -> name.matches("[a-z0-9-]{1,40}"));
        return new S3Error(response.status(), element(response, "Code"), element(response, "Message"), region);
    }

    String cause() {
        return ("S3 answered " + status + " " + code + " " + message).strip();
    }

    /** KMS's throttling comes as a 400 or a 503, with a code such as {@code KMS.ThrottlingException}. */
    boolean isThrottling() {
        return status == 429 || THROTTLING_CODES.contains(code) || code.contains("Throttl");
    }

    /** Amazon also asks for a lower rate with this code, but a store that is down gives it too. */
    boolean isUnavailable() {
        return status == 503 && code.equals("ServiceUnavailable");
    }

    boolean isPassing() {
        return (status >= 500 && status != 501) || status == 408 || PASSING_CODES.contains(code);
    }

    boolean needsNewKeys() {
        return code.equals("ExpiredToken") || code.equals("TokenRefreshRequired");
    }

    /** R2 and Google answer 401, also to a HEAD, which has no code. */
    boolean rejectsKeys() {
        return (status == 401 && !needsNewKeys()) || WRONG_KEYS_CODES.contains(code);
    }

    IOException toException(S3Path path) {
        if (rejectsKeys()) {
            return new WorkerFaultException(Code.CREDENTIALS, path.root() + ": the keys are not accepted: " + cause());
        }
        return switch (code) {
            case "NoSuchKey" -> new NoSuchFileException(path.toString(), null, "no such file");
            case "NoSuchBucket" -> new NoSuchBucketException(path.toString());
            case "RequestTimeTooSkewed", "ExpiredRequest" ->
                new WorkerFaultException(
                        Code.STORE_UNAVAILABLE, path.root() + ": this machine's clock is wrong: " + cause());
            case "InvalidObjectState" -> new Rejected(path, this, " (restore the object from its archive tier first)");
            default -> isPassing() ? new RetryableException(cause()) : new Rejected(path, this, "");
        };
    }

    /** Proxies answer in HTML or plain text, so an error is searched, not parsed. */
    static String element(Response response, String name) {
        String error = new String(response.body(), 0, Math.min(response.body().length, SEARCHED_BYTES), UTF_8);
        Matcher matcher = Pattern.compile("<" + name + ">([^<]{0,300})").matcher(error);
        return matcher.find() ? CharMatcher.javaIsoControl().replaceFrom(matcher.group(1), ' ') : "";
    }
}
