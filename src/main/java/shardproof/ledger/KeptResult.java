package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import shardproof.task.Result;

/**
 * A finished task's result, and the shard (or the archive) for which it was made.
 *
 * @param readAtMillis for an archive's scan, a time since which all its files with the job's rows have been read, and for a table's slice when
 *     it was; 0 if none is known
 */
public record KeptResult(
        int owner,
        Result result,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long readAtMillis) {
    public KeptResult(int owner, Result result) {
        this(owner, result, 0);
    }
}
