package shardproof.evidence;

import java.io.IOException;
import java.util.Optional;

/** Where an export keeps the objects of the evidence, each under the SHA-256 of its content. */
interface EvidenceObjects {
    /** Whether there is a file for the object, which may be damaged. */
    boolean has(String sha256);

    /** Empty if the object is absent or damaged. */
    Optional<byte[]> find(String sha256) throws IOException;

    void put(String sha256, byte[] content) throws IOException;
}
