package shardproof.generate;

import shardproof.common.Json;
import shardproof.job.Locations;

/** The job file of a generated set. It does not depend on the damage, so it stays valid through a repair. */
public final class JobYaml {
    public static final String FILE_NAME = "job.yaml";
    public static final String NAME = "tallybook-revisions";

    /** The first line, which tells a generated job file from one that a person wrote. */
    public static final String HEADER = "# Written by shardproof generate.";

    static final int OFFENDER_CAP = 1000;

    private JobYaml() {}

    /** A local set names its folders relative to the job file, so that it can be moved. */
    static String text(GeneratorOptions options) {
        GeneratedTable table = options.table();
        String top = options.isRemote() ? Locations.literal(options.out()) : "";
        return """
                %s
                name: %s
                columns:
                  workspace_id: int
                  document_id: uuid
                  revision: int
                  author_id: int
                  created_at: timestamp
                  op: string
                  title: string
                  payload: string
                key: [workspace_id, document_id, revision]
                shards:
                  count: %s
                  column: %s
                  rule: modulo
                source:
                  path: %s
                  snapshot: generated-%s
                archive:
                  path: %s
                offenderCap: %s
                """.formatted(
                        HEADER,
                        NAME,
                        table.shards(),
                        table.shardBy() == GeneratedTable.ShardBy.WORKSPACE ? "workspace_id" : "document_id",
                        scalar(top + "source/shard={shard}/"),
                        table.seed(),
                        scalar(top + "archive/workspace={workspace_id}/"),
                        OFFENDER_CAP);
    }

    private static String scalar(String path) {
        return path.matches("[\\w/:.={}-]+") ? path : Json.MAPPER.writeValueAsString(path);
    }
}
