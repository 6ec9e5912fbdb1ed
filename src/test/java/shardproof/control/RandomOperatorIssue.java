package shardproof.control;

/**
 * The open bugs past which a random sequence goes on, so that they hide no others. Each has an expected failure in {@link
 * RandomOperatorMovesTest}, under an oracle that tolerates nothing.
 */
enum RandomOperatorIssue {
    /** A begun erasure was withdrawn after another act or a gate, and the complete archive fails. */
    OVERTAKEN_WITHDRAWAL
}
