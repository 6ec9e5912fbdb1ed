package shardproof.store;

import shardproof.common.Code;

/** The store says that this process's keys have expired, and their source gives no others. */
public final class ExpiredCredentialsException extends StoreAccessException {
    public ExpiredCredentialsException(String message) {
        super(Code.CREDENTIALS, message);
    }
}
