package shardproof.ledger;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.log.Log;

/**
 * A command as the log stores it. It is replayed under the rules of its own format, so whatever changes the effect of a
 * command needs a new format.
 *
 * @param jobId the id of the job that the command is about. If another job has that name by now, nothing changes.
 * @param request names the client's request. If an entry of that name has been applied, this one only gets its reply.
 */
public record Entry(
        int version,
        Command command,
        @Nullable String jobId,
        @Nullable String request) {
    /** Since this format, the ledger keeps every release with its terms, and judges edits and releases itself. */
    static final int GUARDED = 3;

    /** Since this format, entries are fenced and may come in parts, and revisions only rise. */
    static final int FENCED = 4;

    /** Since this format, the ledger knows which listing holds a verified source, and spares other tables' lists. */
    static final int WITNESSED = 5;

    /** Since this format, the ledger keeps obligations and pinned places. */
    static final int OBLIGED = 6;

    /**
     * Since this format, the fence covers every list that names archive rows. It also holds erasures, top-ups, tables and
     * databases, which an earlier version would pass over.
     */
    static final int ERASABLE = 7;

    /** Since this format, records of custody and of listings have fields that an earlier version would pass over. */
    static final int FOLLOWING = 8;

    /** Since this format, an erasure stays open for all of its jobs until each has finished it. */
    static final int JOINT = 9;

    /** Since this format, custody keeps the id of every act, and a restore never mixes two histories of acts. */
    static final int UNMIXED = 10;

    /** Since this format, the revocation of a worker's credential voids what audits have passed. */
    static final int REAUDITED = 11;

    /** Since this format, the ledger keeps checkpoints, and custody records facts that an earlier version would pass over. */
    static final int CHECKPOINTED = 12;

    /** Since this format, whatever changes what a job owes, or where, is one entry and one link of that job's chain. */
    static final int LINKED = 13;

    /** Of what is written today, entries and snapshots alike. All earlier formats are read too. */
    static final int VERSION = LINKED;

    /** Small entries keep the log's heartbeats flowing. */
    public static final int PART_BYTES = Log.MAX_ENTRY_BYTES / 8;

    public static Entry of(Command command) {
        return new Entry(VERSION, command, null, null);
    }

    static void checkVersion(int version) {
        if (version < 1 || version > VERSION) {
            throw new BadInputException("the ledger has format " + version + ", which needs a later shardproof");
        }
    }

    public Entry about(String id) {
        return new Entry(version, command, id, request);
    }

    public Entry answering(@Nullable String name) {
        return new Entry(version, command, jobId, name);
    }

    public byte[] encode() {
        return Json.bytes(this);
    }

    /**
     * The entries that carry one which is too large for the log, each made when it is read. The ledger applies the whole
     * with the last, and replies to that.
     *
     * @param id one that no other unfinished entry has
     */
    public static List<byte[]> parts(byte[] whole, String id) {
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                int start = index * PART_BYTES;
                byte[] bytes = Arrays.copyOfRange(whole, start, start + Math.min(PART_BYTES, whole.length - start));
                return of(new Command.Part(id, index, size(), bytes)).encode();
            }

            @Override
            public int size() {
                return Math.ceilDiv(whole.length, PART_BYTES);
            }
        };
    }
}
