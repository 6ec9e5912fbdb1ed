package shardproof.control.service;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.Certificate;
import shardproof.common.Json;
import shardproof.common.ReadWarning;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.ShardScheme;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;
import shardproof.rules.Bindings;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.Terms;
import shardproof.scan.RowScanner;
import shardproof.store.Place;
import shardproof.task.JobContext;
import tools.jackson.databind.node.ObjectNode;

/** Words certificates, which state the terms of a comparison under the job file's own keys. */
public final class Certificates {
    private Certificates() {}

    /** The statement that a shard is VERIFIED on {@code basis}, under {@code terms}, at each owner's {@code places}. */
    public static String statement(
            String deployment,
            JobContext context,
            int shard,
            long generation,
            Decision.Basis basis,
            Terms terms,
            boolean erased,
            @Nullable String tableSnapshot,
            List<ReadWarning> warnings,
            IntFunction<List<Place>> places,
            String at) {
        Decision.Source source = basis.source();
        Map<String, String> algorithms = new TreeMap<>(RowScanner.ALGORITHMS);
        algorithms.put("digest", "count and sum modulo 2^128");
        algorithms.put("files", "SHA-256");
        ObjectNode stated = describe(terms, source.export());
        // An earlier reader may have passed over a column of the released files that the job has named only since.
        Set<String> uncompared = new TreeSet<>(source.export().settings().uncompared());
        if (uncompared.addAll(context.job().sources().get(shard).settings().uncompared())) {
            stated.withObjectProperty("source").set("uncompared", Json.MAPPER.valueToTree(uncompared));
        }
        // A released source may be gone, and the job's path for it may lead elsewhere by now.
        if (Objects.equals(
                source.export().path(), context.job().sources().get(shard).path())) {
            stated.set("sourceAt", Json.MAPPER.valueToTree(places.apply(shard)));
        }
        stated.set("archiveAt", Json.MAPPER.valueToTree(places.apply(FileRole.ARCHIVE)));
        if (tableSnapshot != null) {
            stated.put("archiveSnapshot", tableSnapshot);
        }
        if (erased) {
            stated.put("erased", true);
        }
        if (!warnings.isEmpty()) {
            stated.set(Certificate.WARNINGS, Json.MAPPER.valueToTree(warnings));
        }
        return new Certificate(
                        deployment,
                        context.job().name(),
                        shard,
                        generation,
                        Bindings.ofShard(context.job(), shard),
                        Objects.requireNonNull(source.export().path()),
                        terms.archivePath(),
                        source.export().snapshot(),
                        basis.manifest(),
                        source.exportedRows().count(),
                        basis.archiveRows(),
                        source.topUp() == null ? null : source.topUp().stated(),
                        algorithms,
                        commitment(context.hashKey(), shard, basis.rows()),
                        at,
                        stated)
                .statement();
    }

    /** The hash key blinds the commitment, which so says nothing of the sum to whoever lacks the key. */
    public static String commitment(String hashKey, int shard, Digest rows) {
        return Json.sha256("shardproof digest 1", hashKey, shard, rows);
    }

    /** Whether the certificate states this key and range. One of 0.3.0 or earlier states no key, and has no range. */
    public static boolean states(Certificate certificate, Terms terms) {
        ObjectNode stated = certificate.terms();
        ObjectNode expected = describe(terms, new Job.Source(null, null, null));
        return (stated.isEmpty() ? Stream.of("range") : Stream.of("key", "unique", "range"))
                .allMatch(key -> stated.path(key).equals(expected.path(key)));
    }

    private static ObjectNode describe(Terms terms, Job.Source export) {
        ObjectNode root = Json.MAPPER.createObjectNode();
        ObjectNode columns = root.putObject("columns");
        terms.columns().forEach(column -> columns.put(column.name(), column.typeText()));
        root.set("key", Json.MAPPER.valueToTree(terms.key()));
        if (terms.keysRepeat()) {
            root.put("unique", false);
        }
        Placing placing = terms.placing();
        if (placing != null && !placing.scheme().equals(ShardScheme.SINGLE)) {
            ObjectNode shards = root.putObject("shards")
                    .put("count", placing.shardCount())
                    .put("column", placing.column())
                    .put("rule", placing.ruleName());
            if (placing.mapSha256() != null) {
                shards.put("map", "sha256:" + placing.mapSha256());
            }
            if (!placing.scheme().bounds().isEmpty()) {
                shards.set("bounds", Json.MAPPER.valueToTree(placing.scheme().bounds()));
            }
            if (!placing.scheme().names().isEmpty()) {
                shards.set("names", Json.MAPPER.valueToTree(placing.scheme().names()));
            }
        }
        if (!terms.optional().isEmpty()) {
            root.set("optional", Json.MAPPER.valueToTree(terms.optional()));
        }
        terms.columns().stream()
                .filter(column -> column.defaultValue() != null)
                .forEach(column -> root.withObjectProperty("defaults").put(column.name(), column.defaultValue()));
        if (terms.range() != null) {
            root.set("range", Json.MAPPER.valueToTree(terms.range()));
        }
        ObjectNode source = side(root.putObject("source"), export.path(), export.settings());
        if (export.snapshot() != null) {
            source.put("snapshot", export.snapshot());
        }
        if (export.rows() != null) {
            source.put("rows", export.rows());
        }
        ObjectNode archive = side(root.putObject("archive"), terms.archivePath(), terms.archiveSettings());
        if (terms.live()) {
            archive.put("live", true);
        }
        if (terms.keptUntil() != null) {
            archive.put("keptUntil", terms.keptUntil().toString());
        }
        return root;
    }

    private static ObjectNode side(ObjectNode side, @Nullable String path, SideSettings settings) {
        side.put("path", path).setAll(Json.MAPPER.<ObjectNode>valueToTree(settings));
        if (settings.csv() != null) {
            side.put("format", "csv");
        }
        return side.remove("table") instanceof ObjectNode table ? side.setAll(table) : side;
    }
}
