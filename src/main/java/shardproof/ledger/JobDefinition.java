package shardproof.ledger;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.rules.Terms;
import shardproof.task.JobContext;

/** What a job says, how it hashes rows, and where it reads them. {@link JobState} explains the fields. */
final class JobDefinition {
    JobContext context;
    long archiveReads;
    long readings;
    long edits;
    SortedMap<String, String> pins;

    /** Follows from the other fields at each {@link #define}. */
    private String revision;

    JobDefinition(JobState state) {
        context = state.context();
        revision = state.revision();
        archiveReads = state.archiveReads();
        readings = state.readings();
        edits = state.edits();
        pins = state.pins();
    }

    String revision() {
        return revision;
    }

    Terms terms() {
        return Terms.of(context.job(), context.slots()).withFormerMeanings(context.formerMeanings());
    }

    /** The first pin of a folder stays. */
    void pin(Map<String, String> places) {
        SortedMap<String, String> all = new TreeMap<>(places);
        all.putAll(pins);
        pins = all;
    }

    /** Takes the job, with the slots and meanings of {@code hashing}, and works out its revision. */
    void define(Job job, Terms hashing) {
        context = new JobContext(
                context.id(), job, context.hashKey(), hashing.slots(), hashing.formerMeanings(), context.keyStolen());
        revision = readings == 0
                ? Json.sha256(context.id(), job, archiveReads)
                : Json.sha256(context.id(), job, archiveReads, readings);
        // Workers keep a context by its revision, and an old backup can give the same job other hashing.
        if (context.formerMeanings() || !context.slots().equals(Column.names(job.columns()))) {
            revision = Json.sha256(revision, context.slots(), context.formerMeanings());
        }
        // The listings of earlier formats name revisions that were made without this counter.
        revision = edits == 0 ? revision : Json.sha256(revision, edits);
    }
}
