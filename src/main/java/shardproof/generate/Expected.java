package shardproof.generate;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;

/** The right answer for a generated set, as {@code expected.json} holds it, with the options that made the set. */
public record Expected(
        int version,
        String job,
        GeneratedTable table,
        FileLayout layout,
        Damage damage,
        List<Shard> shards,
        List<Corruption> corruptions) {
    public static final String FILE_NAME = "expected.json";

    static final int VERSION = 1;

    private static final TypeReference<Map<String, String>> KEY = new TypeReference<>() {};

    /**
     * A shard in the shape of {@code verify --json}. Verdicts and kinds are the interface's words, not the verifier's types.
     *
     * @param offenders all of them, even beyond the cap; null if the shard is VERIFIED, or if every row of it is altered
     */
    public record Shard(
            int shard,
            String verdict,
            long sourceRows,
            long archiveRows,
            @Nullable Boolean truncated,
            @Nullable List<Key> offenders,
            @Nullable Map<String, Long> totals) {
        public boolean damaged() {
            return !verdict.equals("VERIFIED");
        }
    }

    /** An offending key. */
    public record Key(String kind, Map<String, String> key) {}

    public static Expected read(Path file) throws IOException {
        try {
            Expected expected = Json.parse(Files.readAllBytes(file), Expected.class);
            if (expected.version() != VERSION) {
                throw new BadInputException("%s: has version %d, not %d".formatted(file, expected.version(), VERSION));
            }
            return expected;
        } catch (JacksonException e) {
            throw new BadInputException(file + ": is not the generator's answer: " + e.getOriginalMessage());
        }
    }

    /** One line for each way in which {@code status}, read with its offenders, is not this answer. */
    public List<String> differences(JobStatus status) {
        JsonNode reported = Json.MAPPER.valueToTree(status.shards());
        if (reported.size() != shards.size()) {
            return List.of("expected %d shards, got %d".formatted(shards.size(), reported.size()));
        }
        Supplier<Rows> rows = Suppliers.memoize(() -> new Rows(table, layout));
        return shards.stream()
                .flatMap(shard -> differences(shard, reported.get(shard.shard()), rows).stream()
                        .map(line -> "shard " + shard.shard() + ": " + line))
                .toList();
    }

    private List<String> differences(Shard expected, JsonNode actual, Supplier<Rows> rows) {
        String verdict = actual.path("verdict").asString();
        if (!verdict.equals(expected.verdict())) {
            String reason = actual.has("reason") ? " (" + actual.path("reason").asString() + ")" : "";
            return List.of("expected " + expected.verdict() + ", got " + verdict + reason);
        }
        List<String> lines = new ArrayList<>();
        compare(lines, "shard", expected.shard(), actual.path("shard").asInt(-1));
        compare(
                lines,
                "sourceRows",
                expected.sourceRows(),
                actual.path("sourceRows").asLong(-1));
        compare(
                lines,
                "archiveRows",
                expected.archiveRows(),
                actual.path("archiveRows").asLong(-1));
        compare(
                lines,
                "truncated",
                requireNonNullElse(expected.truncated(), false),
                actual.path("truncated").asBoolean(false));
        Map<String, Long> totals = requireNonNullElse(expected.totals(), Map.of());
        for (String kind :
                Sets.union(totals.keySet(), Set.copyOf(actual.path("totals").propertyNames()))) {
            long total = totals.getOrDefault(kind, 0L);
            long claimed = actual.path("totals").path(kind).asLong(0);
            // Totals that are not exact are lower bounds.
            if (claimed > total || actual.path("totalsExact").asBoolean(false)) {
                compare(lines, "the total of " + kind, total, claimed);
            }
        }
        Multiset<Key> listed = HashMultiset.create();
        for (JsonNode offender : actual.path("offenders")) {
            listed.add(new Key(offender.path("kind").asString(), Json.MAPPER.treeToValue(offender.path("key"), KEY)));
        }
        Multiset<Key> due = HashMultiset.create(requireNonNullElse(expected.offenders(), List.of()));
        if (damage.everyRow() || due.size() > JobYaml.OFFENDER_CAP) {
            // Any of the offending keys may be listed, up to the cap, each once.
            long offending = damage.everyRow() ? expected.sourceRows() : due.size();
            compare(lines, "listed offenders", Math.min(offending, JobYaml.OFFENDER_CAP), (long) listed.size());
            due.retainAll(listed);
        }
        if (damage.everyRow()) {
            listed.elementSet().stream()
                    .filter(key -> key.kind().equals("altered") && isRowOf(rows.get(), expected.shard(), key.key()))
                    .forEach(due::add);
        }
        Multisets.difference(due, listed).forEach(key -> lines.add("does not list " + key.kind() + " " + key.key()));
        Multisets.difference(listed, due).forEach(key -> lines.add("wrongly lists " + key.kind() + " " + key.key()));
        return lines;
    }

    private static void compare(List<String> lines, String field, Object expected, Object actual) {
        if (!expected.equals(actual)) {
            lines.add("expected %s to be %s, got %s".formatted(field, expected, actual));
        }
    }

    private static boolean isRowOf(Rows rows, int shard, Map<String, String> key) {
        try {
            return rows.find(
                            Integer.parseInt(key.getOrDefault("workspace_id", "")),
                            UUID.fromString(key.getOrDefault("document_id", "")),
                            Integer.parseInt(key.getOrDefault("revision", "")))
                    .filter(id -> rows.shard(id) == shard && rows.row(id).key().equals(key))
                    .isPresent();
        } catch (IllegalArgumentException malformed) {
            return false;
        }
    }
}
