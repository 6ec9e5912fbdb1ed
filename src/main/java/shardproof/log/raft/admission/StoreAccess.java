package shardproof.log.raft.admission;

/** Whether a node's marks reach the work store that the nodes share. */
public enum StoreAccess {
    /** It has written none lately, or only slowly. */
    UNKNOWN,
    WORKS,
    FAILS
}
