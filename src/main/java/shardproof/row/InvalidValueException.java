package shardproof.row;

/**
 * A value that cannot be read exactly as its column's type. The message gives the cause, but neither the place nor the
 * value: it ends up in the ledger, where people who may not see the rows read it.
 */
public final class InvalidValueException extends RuntimeException {
    public InvalidValueException(String message) {
        super(message);
    }

    static InvalidValueException of(String predicate) {
        return new InvalidValueException("the value " + predicate);
    }
}
