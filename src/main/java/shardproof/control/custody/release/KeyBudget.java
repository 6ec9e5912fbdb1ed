package shardproof.control.custody.release;

/**
 * How many archive files one gate may ask for their encryption keys. Amazon can give a file another key and leave its
 * listing as it was, so only a request for each file is exact (journal/keys-and-replicas.md).
 */
public final class KeyBudget {
    /** Under a minute at the 5,500 requests a second that Amazon promises for one prefix. */
    private static final long FILES_A_GATE = 300_000;

    private long left;

    private KeyBudget(long files) {
        left = files;
    }

    static KeyBudget ofGate() {
        return new KeyBudget(FILES_A_GATE);
    }

    /** For a step that permits no deletion. */
    static KeyBudget none() {
        return new KeyBudget(0);
    }

    /** Spends it on all of these files, or on none. */
    boolean pays(long files) {
        boolean paid = files > 0 && files <= left;
        left -= paid ? files : 0;
        return paid;
    }
}
