package shardproof.input;

import java.io.IOException;
import shardproof.common.Code;
import shardproof.common.Refusal;

/** An input allows no verdict as it stands. Any other {@link IOException} only says that it could not be read. */
public final class InputException extends IOException {
    private final transient Refusal refusal;

    public InputException(Code code, String reason) {
        this(new Refusal(code, reason));
    }

    public InputException(Refusal refusal) {
        super(refusal.reason());
        this.refusal = refusal;
    }

    public static InputException at(Code code, String path, String cause) {
        return new InputException(Refusal.at(code, path, cause));
    }

    public Refusal refusal() {
        return refusal;
    }
}
