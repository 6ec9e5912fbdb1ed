package shardproof.input.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.format.Flaw;
import shardproof.format.TableBinding;
import shardproof.input.Split;
import shardproof.store.StoredFile;
import tools.jackson.core.JsonParser;

/**
 * Writes and parses {@link TableFile}s as exactly the JSON that {@link Json#MAPPER} gives, since manifests hold its hash.
 * Half of that text is the same for neighbouring files, and is handled once. See journal/table-speed.md. One thread writes at a time.
 */
public final class TableFileText {
    private static final ThreadLocal<@Nullable Head> LAST_PARSED = new ThreadLocal<>();

    private final StringBuilder text = new StringBuilder();
    private final Map<List<String>, String> paths = new HashMap<>();
    private @Nullable Head head;

    /** The text up to the end of the binding. */
    private record Head(String table, TableBinding binding, String text) {
        static Head of(TableFile file) {
            String whole = Json.MAPPER.writeValueAsString(
                    new TableFile(file.table(), file.binding(), null, null, List.of(), List.of(), null));
            return new Head(file.table(), file.binding(), whole.substring(0, whole.length() - 1));
        }
    }

    public Split toSplit(StoredFile stored, TableFile file) {
        if (head == null || !head.table.equals(file.table()) || !head.binding.equals(file.binding())) {
            head = Head.of(file);
        }
        text.setLength(0);
        text.append(head.text);
        put(",\"records\":", file.records());
        putPlain(",\"deleted\":\"", file.deleted());
        String before = ",\"claims\":[{\"path\":";
        for (FieldClaim claim : file.claims()) {
            text.append(before).append(paths.computeIfAbsent(claim.path(), Json.MAPPER::writeValueAsString));
            putPlain(",\"lower\":\"", claim.lower());
            putPlain(",\"upper\":\"", claim.upper());
            put(",\"values\":", claim.values());
            put(",\"nulls\":", claim.nulls());
            put(",\"nans\":", claim.nans());
            if (!claim.partitions().isEmpty()) {
                text.append(",\"partitions\":").append(Json.MAPPER.writeValueAsString(claim.partitions()));
            }
            before = "},{\"path\":";
        }
        text.append(file.claims().isEmpty() ? "" : "}]");
        if (!file.flaws().isEmpty()) {
            text.append(",\"flaws\":").append(Json.MAPPER.writeValueAsString(file.flaws()));
        }
        if (file.uncompared() != null) {
            text.append(",\"uncompared\":").append(Json.MAPPER.writeValueAsString(file.uncompared()));
        }
        return new Split(stored, text.append('}').toString());
    }

    static TableFile parse(String text) {
        Head known = LAST_PARSED.get();
        if (known == null || !text.startsWith(known.text)) {
            known = parseHead(text);
            LAST_PARSED.set(known);
        }
        char[] rest = text.substring(known.text.length()).toCharArray();
        Long records = null;
        String deleted = null;
        List<FieldClaim> claims = new ArrayList<>();
        List<Flaw> flaws = List.of();
        Uncompared uncompared = null;
        if (rest[0] == ',') {
            rest[0] = '{';
            try (JsonParser json = Json.MAPPER.createParser(rest)) {
                json.nextToken();
                for (String name = json.nextName(); name != null; name = json.nextName()) {
                    switch (name) {
                        case "records" -> records = json.nextLongValue(0);
                        case "deleted" -> deleted = json.nextStringValue();
                        case "flaws" -> {
                            json.nextToken();
                            flaws = List.of(json.readValueAs(Flaw[].class));
                        }
                        case "uncompared" -> {
                            json.nextToken();
                            uncompared = json.readValueAs(Uncompared.class);
                        }
                        case "claims" -> {
                            json.nextToken();
                            while (json.nextToken().isStructStart()) {
                                claims.add(parseClaim(json));
                            }
                        }
                        default -> throw new IllegalArgumentException(name);
                    }
                }
            }
        }
        return new TableFile(known.table, known.binding, records, deleted, claims, flaws, uncompared);
    }

    private static Head parseHead(String text) {
        try (JsonParser json = Json.MAPPER.createParser(text.toCharArray())) {
            json.nextToken();
            json.nextName();
            String table = json.nextStringValue();
            json.nextValue();
            TableBinding binding = json.readValueAs(TableBinding.class);
            return new Head(table, binding, text.substring(0, (int)
                    json.currentLocation().getCharOffset()));
        }
    }

    private static FieldClaim parseClaim(JsonParser json) {
        List<String> path = new ArrayList<>(1);
        List<FieldClaim.Partition> partitions = List.of();
        String lower = null;
        String upper = null;
        Long values = null;
        Long nulls = null;
        Long nans = null;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            switch (name) {
                case "path" -> {
                    while (json.nextToken().isScalarValue()) {
                        path.add(json.getString());
                    }
                }
                case "lower" -> lower = json.getString();
                case "upper" -> upper = json.getString();
                case "values" -> values = json.getLongValue();
                case "nulls" -> nulls = json.getLongValue();
                case "nans" -> nans = json.getLongValue();
                case "partitions" -> partitions = List.of(json.readValueAs(FieldClaim.Partition[].class));
                default -> throw new IllegalArgumentException(name);
            }
        }
        return new FieldClaim(path, lower, upper, values, nulls, nans, partitions);
    }

    private void put(String name, @Nullable Long count) {
        if (count != null) {
            text.append(name).append(count.longValue());
        }
    }

    /** Hexadecimal and Base64 need no escapes. */
    private void putPlain(String name, @Nullable String value) {
        if (value != null) {
            text.append(name).append(value).append('"');
        }
    }
}
