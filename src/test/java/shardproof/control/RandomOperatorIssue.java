package shardproof.control;

/**
 * The open bugs past which a random sequence goes on, so that they hide no others. Each has an expected failure in {@link
 * RandomOperatorMovesTest}, under an oracle that tolerates nothing.
 */
enum RandomOperatorIssue {
    /** An audit passes the loss of accepted rows that wait for the gate, or that an act without obligations has accepted. */
    ACCEPTED_ROWS_UNOWED,

    /** A shard with only a certificate or check can pass exactly as it was before an erasure. */
    UNRELEASED_SHARD_TAKES_ROWS_BACK,

    /** An erasure is signed despite a loss in a shard that owes none of its rows. Audits still fail on that loss. */
    ERASURE_IGNORES_OTHER_SHARDS,

    /** After an acceptance, an audit fails on another tenant's verified top-up. */
    ACCEPTANCE_FORGETS_TOP_UP,

    /** A begun erasure was withdrawn after another act or a gate, and the complete archive fails. */
    OVERTAKEN_WITHDRAWAL,

    /** An open erasure has lost its values after another act or a gate, and the unchanged archive fails. */
    OVERTAKEN_WITHOUT_VALUES,

    /** An unreleased shard cannot be topped up once its job's columns have changed. */
    TOP_UP_UNDER_OTHER_COLUMNS
}
