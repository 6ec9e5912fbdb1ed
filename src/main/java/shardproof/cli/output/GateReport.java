package shardproof.cli.output;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.certificate.Certificate;
import shardproof.certificate.ComparedTable;
import shardproof.certificate.GivenUp;
import shardproof.common.Code;

/** What {@code check --json} and {@code release --json} print. */
public record GateReport(List<Shard> shards) {
    /**
     * One claim's outcome.
     *
     * @param reason for people; programs match the code
     * @param files after a release, the source files that may go
     * @param database after a release, the table whose rows may go
     */
    public record Shard(
            int shard,
            boolean passed,
            @Nullable Code code,
            @Nullable String reason,
            @Nullable String side,
            @Nullable String path,
            @Nullable GivenUp givenUp,
            @Nullable List<String> files,
            @Nullable ComparedTable database) {
        public static Shard refused(Reply.Outcome outcome) {
            return new Shard(
                    outcome.shard(),
                    false,
                    outcome.code(),
                    outcome.refusal(),
                    outcome.side(),
                    outcome.path(),
                    null,
                    null,
                    null);
        }

        public static Shard passed(Certificate certificate, @Nullable List<String> files) {
            return new Shard(certificate.shard(), true, null, null, null, null, certificate.givenUp(), files, null);
        }

        public Shard withDatabase(@Nullable ComparedTable table) {
            return new Shard(shard, passed, code, reason, side, path, givenUp, files, table);
        }
    }
}
