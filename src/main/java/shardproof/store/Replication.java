package shardproof.store;

/** What a store says of repeating one folder's deletions in another bucket. */
public enum Replication {
    CARRIES_DELETIONS,
    /** It shows its rules, and none repeats those deletions there. */
    SPARES,
    /** It may have rules, but does not let this identity read them. */
    HIDDEN,
    /** It knows no such request, so only its files can show that they are replicas. */
    UNTOLD
}
