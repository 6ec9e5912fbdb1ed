package shardproof.control.runtime;

import java.util.concurrent.CompletionException;
import shardproof.common.Refusal;
import shardproof.task.Result;

/** Why a task's future failed: its input was refused or its work objects were lost. */
public final class TaskFailedException extends RuntimeException {
    private final transient Result.Trouble trouble;

    public TaskFailedException(Result.Trouble trouble) {
        super(
                trouble instanceof Result.Refused refused
                        ? refused.refusals().getFirst().reason()
                        : "work objects are lost",
                null,
                false,
                false);
        this.trouble = trouble;
    }

    public Result.Trouble trouble() {
        return trouble;
    }

    /** For a fault that was found in the input. */
    public static TaskFailedException finding(Refusal refusal) {
        return new TaskFailedException(Result.Refused.finding(refusal));
    }

    /** The trouble behind a failed future. Any other failure is thrown on. */
    public static Result.Trouble of(Throwable failure) {
        if (Futures.cause(failure) instanceof TaskFailedException exception) {
            return exception.trouble;
        }
        throw new CompletionException(Futures.cause(failure));
    }
}
