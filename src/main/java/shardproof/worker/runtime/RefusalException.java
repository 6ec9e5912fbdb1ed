package shardproof.worker.runtime;

import shardproof.task.Result;

/** Input allows a task no result. */
public final class RefusalException extends RuntimeException {
    private final transient Result.Trouble trouble;

    public RefusalException(Result.Trouble trouble) {
        super(trouble.toString());
        this.trouble = trouble;
    }

    public Result.Trouble trouble() {
        return trouble;
    }
}
