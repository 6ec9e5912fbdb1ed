package shardproof.certificate;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a receipt says of the table whose content its release has compared.
 *
 * @param place the server and the database
 * @param table as the job spells it
 * @param rows how many may go
 * @param wholeTable whether the table had no other rows; absent beside a script, which tests that itself
 * @param uncompared the table's columns that the job leaves out
 * @param slicesSha256 names the table's definition and its slices' bounds and checksums in the work store
 * @param script absent unless the release asked for one
 */
public record ComparedTable(
        String place,
        String table,
        long rows,
        @Nullable Boolean wholeTable,
        List<String> uncompared,
        String slicesSha256,
        @Nullable Script script,
        Server server) {

    /**
     * The guarded script.
     *
     * @param action {@code delete} or {@code drop}
     * @param allow the publications, replication slots and event triggers that it may set off
     */
    public record Script(String action, List<String> allow, String sha256) {}

    /** Which server answered, and how far its log had got. A PostgreSQL replica shares its primary's identifier. */
    public record Server(String version, String identifier, boolean readOnly, String logPosition) {}

    /** Whether both let the same rows go in the same way and on the same server, whenever they were read. */
    public boolean licensesSame(ComparedTable other) {
        return server.identifier().equals(other.server.identifier())
                && other.equals(new ComparedTable(
                        place, table, rows, wholeTable, uncompared, slicesSha256, script, other.server));
    }

    public String describe() {
        if (rows == 0 && script == null) {
            return "no row of " + table + " at " + place + ", where none was found to compare.";
        }
        return "the " + rows + " rows of " + table + " at " + place + " whose content was compared, "
                + (script == null
                        ? "provided that nothing has written to the table's compared rows since this release began."
                        : "but only by the guarded script with the SHA-256 " + script.sha256() + ".")
                + (Boolean.FALSE.equals(wholeTable)
                        ? " The table also has rows outside the range, so do not drop it."
                        : "")
                + (uncompared.isEmpty()
                        ? ""
                        : " The table's columns " + String.join(", ", uncompared) + " were not compared.");
    }
}
