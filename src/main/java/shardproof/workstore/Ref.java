package shardproof.workstore;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * Names a scratch object by the SHA-256 of its index, which holds the SHA-256 of each of its blocks.
 *
 * @param bytes of the whole object, so that a reader can fetch blocks together with the index; 0 if that is not known
 */
public record Ref(
        String sha256,
        int indexBytes,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long bytes) {
    public Ref(String sha256, int indexBytes) {
        this(sha256, indexBytes, 0);
    }
}
