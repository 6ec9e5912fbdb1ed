package shardproof.cli.output;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;

/**
 * Prints the names of files that will be deleted. Any part of a name may be the name of another file or of a parent
 * folder, so a reader must get each name whole or not at all.
 *
 * @param nulEnded whether names end with NUL, as {@code xargs -0} reads them, or with a line feed
 */
public record FileList(PrintWriter out, boolean nulEnded) {
    /** Linux passes a write of up to this size through a pipe in one piece. */
    static final int PIPE_BUF = 4096;

    /** What {@code xargs} splits at or unquotes, and whatever another reader of lines may take for a line's end. */
    private static final CharMatcher NEEDS_NUL =
            CharMatcher.anyOf(" '\"\\\u2028\u2029").or(CharMatcher.javaIsoControl());

    /** Why the names cannot be printed safely, if they cannot. */
    public Optional<String> obstacle(List<String> names) {
        for (String name : names) {
            if (name.indexOf('\0') >= 0) {
                return Optional.of("a name holds a NUL, so that a list would name another file: " + name);
            }
            if (Utf8.encodedLength(name) >= PIPE_BUF) {
                return Optional.of("a name is too long to be written in one piece. Repeat with --out: " + name);
            }
            if (!nulEnded && NEEDS_NUL.matchesAnyOf(name)) {
                return Optional.of("xargs would split or change a name. Repeat with -0: " + name);
            }
        }
        return Optional.empty();
    }

    /** Writes whole names, as many at a time as a pipe takes in one piece, and stops at the first write that fails. */
    public void print(List<String> names) {
        StringBuilder piece = new StringBuilder();
        int room = 0;
        for (String name : names) {
            String line = Terminal.output(name) + (nulEnded ? '\0' : '\n');
            int bytes = Utf8.encodedLength(line);
            if (bytes > room) {
                out.append(piece);
                piece.setLength(0);
                room = PIPE_BUF;
                // checkError also flushes, which makes the piece a write of its own.
                if (out.checkError()) {
                    return;
                }
            }
            piece.append(line);
            room -= bytes;
        }
        out.append(piece).flush();
    }
}
