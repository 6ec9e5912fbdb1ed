package shardproof.common;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A wrong call, job file, map or count file. The message is for the operator, and names the place and the cause. */
public final class BadInputException extends RuntimeException {
    private final @Nullable Code code;

    public BadInputException(String message) {
        this(null, message);
    }

    public BadInputException(@Nullable Code code, String message) {
        super(message);
        this.code = code;
    }

    /** Null unless a program must tell this cause from the others. */
    public @Nullable Code code() {
        return code;
    }

    /** For a text file that the operator has named. */
    public static BadInputException unreadable(Path file, IOException cause) {
        return new BadInputException(file + ": "
                + switch (cause) {
                    case NoSuchFileException _ -> "no such file";
                    case AccessDeniedException _ -> "permission denied";
                    case CharacterCodingException _ -> "is not UTF-8 text; save it as UTF-8";
                    default -> cause.getMessage();
                });
    }
}
