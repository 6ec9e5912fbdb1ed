package shardproof.format.csv;

import java.util.Arrays;
import shardproof.format.FileFault;
import shardproof.format.MemoryBudget;

/** Charges the arrays that a long record needs to the budget of all readers. Those for ordinary records are not counted. */
final class Allowance {
    private static final int FREE_BYTES = 8 << 20;

    private final MemoryBudget budget;
    private final MemoryBudget.Account account;
    private long heldBytes;
    private boolean entered;

    Allowance(MemoryBudget budget) {
        this.budget = budget;
        account = budget.new Account(() -> {});
    }

    /** Waits until the reader may hold so many bytes more. */
    void add(long bytes) throws FileFault {
        heldBytes += bytes;
        long chargedBytes = heldBytes - FREE_BYTES;
        if (chargedBytes > budget.readerLimitBytes()) {
            throw MemoryBudget.heapTooSmall(heldBytes, budget.heapBytes);
        }
        if (chargedBytes > 0 && entered) {
            account.grow(chargedBytes);
        } else if (chargedBytes > 0) {
            account.enter(chargedBytes);
            entered = true;
        }
    }

    /** A longer copy of an array. Both exist for a moment, which a heap that admits the longer one may not allow. */
    byte[] extend(byte[] array, int moreBytes) throws FileFault {
        add(moreBytes);
        try {
            return Arrays.copyOf(array, array.length + moreBytes);
        } catch (OutOfMemoryError e) {
            throw MemoryBudget.heapTooSmall(heldBytes + array.length, budget.heapBytes);
        }
    }

    /** Ends a file, whose large arrays have been dropped. */
    void release() {
        if (entered) {
            account.leave(0);
            account.close();
        }
        entered = false;
        heldBytes = 0;
    }
}
