package shardproof.worker.runtime;

import shardproof.workstore.EvidenceStore;
import shardproof.workstore.Scratch;

/** One task's way to the two areas of the work store. */
public record TaskStores(Scratch scratch, EvidenceStore evidence) {}
