package shardproof.common;

import org.jspecify.annotations.Nullable;

/**
 * Why there is no verdict, or why a deletion may not go ahead.
 *
 * @param reason for people, in one or two sentences: what is wrong, where, and what to do. It quotes no value outside the key.
 * @param path the file or folder that is at fault, if one is
 */
public record Refusal(Code code, String reason, @Nullable String path) {
    public Refusal(Code code, String reason) {
        this(code, reason, null);
    }

    /** A refusal of a file or folder, whose reason begins with its path. */
    public static Refusal at(Code code, String path, String cause) {
        return new Refusal(code, path + ": " + cause, path);
    }

    public Refusal withReason(String other) {
        return new Refusal(code, other, path);
    }
}
