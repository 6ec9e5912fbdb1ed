package shardproof.store.s3;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import shardproof.store.Replication;

/** Reads from a bucket's replication rules whether a deletion there is repeated in another bucket. */
final class ReplicationRules {
    private static final Optional<String> DISABLED = Optional.of("Disabled");

    private ReplicationRules() {}

    /** Of the objects below {@code folder}. Only the bucket of {@code destination} counts, since a replica keeps its key. */
    static Replication between(S3Client client, S3Path folder, S3Path destination) throws IOException {
        var request = new S3Request("GET", new S3Path(folder.bucket(), ""), Map.of("replication", ""), Map.of(), null);
        client.trustEndpoint();
        try {
            XmlElement answer = client.retries(request.path())
                    .run(() -> XmlElement.parse(client.send(request, null).body()));
            if (!answer.name().equals("ReplicationConfiguration")) {
                return Replication.UNTOLD;
            }
            return answer.children("Rule")
                            .anyMatch(rule -> covers(rule, folder) && leadsTo(rule, destination) && deletes(rule))
                    ? Replication.CARRIES_DELETIONS
                    : Replication.SPARES;
        } catch (NoSuchFileException e) {
            return Replication.UNTOLD;
        } catch (S3Error.Rejected e) {
            if (e.code().equals("ReplicationConfigurationNotFoundError")) {
                return Replication.SPARES;
            }
            return client.isAmazons() || e.status() == 403 ? Replication.HIDDEN : Replication.UNTOLD;
        }
    }

    /** Tags and priorities are not weighed, since they can only take objects out of a rule. */
    private static boolean covers(XmlElement rule, S3Path folder) {
        List<String> prefixes = rule.all("Prefix").map(XmlElement::text).toList();
        return !statusOf(rule).equals(DISABLED)
                && (prefixes.isEmpty()
                        || prefixes.stream()
                                .anyMatch(
                                        prefix -> folder.key().startsWith(prefix) || prefix.startsWith(folder.key())));
    }

    /** A destination is an ARN that ends in its bucket's name. An access point's alias may stand for any bucket. */
    private static boolean leadsTo(XmlElement rule, S3Path destination) {
        return destination.isAlias()
                || rule.text("Bucket")
                        .map(arn -> (":" + arn.strip()).endsWith(":" + destination.bucket()))
                        .orElse(true);
    }

    /** A rule of Amazon's first schema says nothing of delete markers, and replicates them. MinIO can also delete versions. */
    private static boolean deletes(XmlElement rule) {
        return rule.children("DeleteMarkerReplication")
                        .noneMatch(setting -> statusOf(setting).equals(DISABLED))
                || rule.children("DeleteReplication")
                        .anyMatch(setting -> statusOf(setting).equals(Optional.of("Enabled")));
    }

    private static Optional<String> statusOf(XmlElement element) {
        return element.children("Status")
                .findFirst()
                .map(status -> status.text().strip());
    }
}
