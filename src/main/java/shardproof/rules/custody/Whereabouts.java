package shardproof.rules.custody;

import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;

/** What a look for an obligation's rows has shown. Only {@link Found} helps a permission, and {@link Unknown} never advises giving rows up. */
public sealed interface Whereabouts {
    Whereabouts ABSENT = new Absent(null);

    /** The rows are there. With {@code byVersions}, the files of the last proof were only listed, and not read. */
    record Found(boolean byVersions) implements Whereabouts {}

    /** The rows are not there, or {@code fleeting} says why they may not last for as long as they are owed. */
    record Absent(@Nullable String fleeting) implements Whereabouts {}

    /** The archive has more rows than are owed, and nothing tells the later ones from the owed ones until its job has a top-up. */
    record Mixed() implements Whereabouts {}

    /** The look has failed, and says nothing of the rows. */
    record Unknown(String folder, Refusal cause) implements Whereabouts {
        public Refusal refusal(Obligation owed) {
            boolean changed = cause.code() == Code.FILE_CHANGED || cause.code() == Code.TRY_AGAIN;
            return new Refusal(
                    changed ? Code.TRY_AGAIN : cause.code(),
                    "the rows of %s could not be looked for at %s (%s); %s"
                            .formatted(
                                    ObligationText.describe(owed),
                                    folder,
                                    cause.reason(),
                                    changed
                                            ? "try again"
                                            : "try again once that is mended, or verify that job where its archive now lies"));
        }
    }
}
