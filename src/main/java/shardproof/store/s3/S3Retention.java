package shardproof.store.s3;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.store.Retention;
import shardproof.store.StoredFile;
import shardproof.store.UnknownExpiryException;
import shardproof.store.s3.HttpTransport.Response;

/**
 * When a bucket's objects expire, by its lifecycle rules and by what a HEAD says. Only Amazon and MinIO are known to
 * announce every expiry in a HEAD, so any other store must show its rules.
 */
final class S3Retention implements Retention {
    private static final Pattern EXPIRY_DATE = Pattern.compile("^expiry-date=\"([^\"]*)\"");
    private static final List<Integer> LIFETIME_UNITS_DAYS = List.of(1, 7, 30, 365);
    private static final int MAX_LIFETIME_UNITS = 255;

    private final S3Client client;

    /** Null if the store has not shown them. */
    private @Nullable List<LifecycleRule> rules;

    private String whyNoRules = "";

    /** Whether the store has answered with a configuration, even an empty one. */
    private boolean configured;

    S3Retention(S3Client client, S3Path folder) throws IOException {
        this.client = client;
        client.trustEndpoint();
        S3Path bucket = new S3Path(folder.bucket(), "");
        S3Request request = new S3Request("GET", bucket, Map.of("lifecycle", ""), Map.of(), null);
        try {
            rules = client.retries(bucket)
                    .run(() -> LifecycleRule.parseAll(
                            XmlElement.parse(client.send(request, null).body())));
            configured = true;
        } catch (NoSuchFileException e) {
            rules = List.of();
        } catch (S3Error.Rejected e) {
            rules = e.code().equals("NoSuchLifecycleConfiguration") ? List.of() : null;
            whyNoRules = String.valueOf(e.getMessage());
        }
    }

    /**
     * SeaweedFS stamps a rule's lifetime on each file and on the volume that holds its bytes, and keeps it when the rule
     * is removed, disabled, moved or lengthened. It also counts the days from a key's first write. No answer shows either,
     * so only a bucket that has never had a configuration is taken to keep its files.
     */
    private void refuseRulesOfSeaweedFs(S3Path path) throws IOException {
        if (configured && client.vendor(path) == Vendor.SEAWEEDFS) {
            throw new UnknownExpiryException(path.root()
                    + ": has or had a lifecycle rule. SeaweedFS goes on deleting files under every earlier rule of a"
                    + " bucket, and does not say when. Copy the archive to a bucket that never had one");
        }
    }

    @Override
    public @Nullable Instant expires(StoredFile file) throws IOException {
        S3Path path = S3Path.parse(file.path());
        List<LifecycleRule> candidates = rules == null
                ? null
                : rules.stream()
                        .filter(rule -> rule.mayCover(path.key(), file.size()))
                        .toList();
        // Any other store is asked about each file, which also finds one that it lists but no longer has.
        if (candidates != null && candidates.isEmpty() && announces(path)) {
            return null;
        }
        Response head = new ListedObject(client, file).head(Map.of(), Map.of());
        refuseRulesOfSeaweedFs(path);
        Instant announced = announced(file, head);
        if (announced != null && announces(path)) {
            return announced;
        }
        // MinIO announces only an object's next event, which may be a move or the end of a restored copy.
        boolean eclipsed = client.vendor(path) == Vendor.MINIO
                && (head.header("x-minio-transition").isPresent()
                        || head.header("x-amz-restore").isPresent());
        boolean saysNever = announces(path) && !eclipsed;
        if (candidates == null) {
            if (saysNever) {
                return null;
            }
            throw new UnknownExpiryException(
                    file.path() + ": the store does not say whether it will delete this file. Grant"
                            + " s3:GetLifecycleConfiguration on the bucket (" + whyNoRules + ")");
        }
        // A new rule takes minutes to reach every answer, so one that needs no tags counts whatever the HEAD says.
        boolean tagsMatter =
                !saysNever && candidates.stream().anyMatch(rule -> !rule.tags().isEmpty());
        Map<String, String> tags = tagsMatter ? tags(path) : Map.of();
        List<Instant> dates = new ArrayList<>(Stream.ofNullable(announced).toList());
        for (LifecycleRule rule : candidates) {
            if (tags.entrySet().containsAll(rule.tags().entrySet())) {
                dates.add((announces(path) ? rule : asSeaweedFsKeeps(rule, file)).expiry(S3Version.timeOf(file)));
            }
        }
        return dates.stream().min(Comparator.naturalOrder()).orElse(null);
    }

    /**
     * SeaweedFS keeps a lifetime as up to 255 days, weeks, months or years, rounded down, and then as seconds in 32 bits.
     * A store of unknown make may be SeaweedFS behind a proxy.
     */
    private static LifecycleRule asSeaweedFsKeeps(LifecycleRule rule, StoredFile file) throws UnknownExpiryException {
        Duration age = rule.age();
        if (age == null) {
            return rule;
        }
        if (age.toSeconds() > Integer.MAX_VALUE) {
            throw new UnknownExpiryException(file.path() + ": lies under a lifecycle rule of " + age.toDays()
                    + " days, which SeaweedFS cannot count, so it may delete the file at any time. Copy the archive to"
                    + " a bucket without that rule");
        }
        long days = age.toDays();
        int unit = LIFETIME_UNITS_DAYS.stream()
                .filter(each -> days / each <= MAX_LIFETIME_UNITS)
                .min(Comparator.comparing(each -> days % each != 0))
                .orElseThrow();
        return rule.withAge(Duration.ofDays(days - days % unit));
    }

    /** The date in an answer to a HEAD. Its absence alone proves nothing. */
    static @Nullable Instant announced(StoredFile file, Response head) throws IOException {
        Optional<String> header = head.header("x-amz-expiration");
        if (header.isEmpty()) {
            return null;
        }
        Matcher date = EXPIRY_DATE.matcher(header.get());
        try {
            return DateTimeFormatter.RFC_1123_DATE_TIME.parse(date.find() ? date.group(1) : "", Instant::from);
        } catch (DateTimeParseException e) {
            throw new UnknownExpiryException(
                    file.path() + ": the store says that it will expire, but not when: " + header.get());
        }
    }

    private boolean announces(S3Path path) throws IOException {
        Vendor vendor = client.vendor(path);
        return client.isKnownByHeaders(path) && (vendor == Vendor.AMAZON || vendor == Vendor.MINIO);
    }

    private Map<String, String> tags(S3Path path) throws IOException {
        S3Request request = new S3Request("GET", path, Map.of("tagging", ""), Map.of(), null);
        try {
            return LifecycleRule.tagsIn(XmlElement.ask(client, request, "Tagging"));
        } catch (S3Error.Rejected e) {
            throw new UnknownExpiryException(
                    path + ": a lifecycle rule deletes files by their tags. Grant s3:GetObjectTagging on the archive ("
                            + e.getMessage() + ")");
        }
    }
}
