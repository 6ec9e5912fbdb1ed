package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import shardproof.workstore.Scratch;

/** Compares the summaries of a shard's two sides, and plans the second reads that will name its offending keys. */
public final class Comparer {
    /** Buckets with more rows than this for each offending key are not joined before tables have been built from them. */
    private static final int MOST_JOINED_ROWS_PER_KEY = 16;

    /** So few rows are joined at once in any case. */
    private static final int FEW_ROWS = 20_000;

    /** Among so many pairs of keys, two share a short fingerprint once in 256 times. */
    private static final long FEW_PAIRS = 1L << (DifferenceTable.KEY_BITS - 8);

    private final int shard;
    private final int cap;
    private final Summary source;
    private final Summary archive;
    private final boolean keysRepeat;

    /** The buckets that surely hold an offending key. */
    private final List<Bucket> offending = new ArrayList<>();

    private record Bucket(int number, Digest source, Digest archive, long misplacedRows) {
        long rows() {
            return Math.max(source.count(), archive.count());
        }

        boolean offends() {
            return !source.equals(archive) || misplacedRows > 0;
        }

        /** How many keys the counts alone show to offend, unless one of them has several rows. */
        long evidentKeys() {
            return Math.max(misplacedRows, Math.abs(source.count() - archive.count()));
        }
    }

    public Comparer(int shard, int cap, Summary source, Summary archive, boolean keysRepeat) {
        this.keysRepeat = keysRepeat;
        this.shard = shard;
        this.cap = cap;
        this.source = source;
        this.archive = archive;
    }

    /**
     * Compares once.
     *
     * @param repeats what the uniqueness check counted
     * @param repeated the short fingerprints that it named
     * @param scratch takes the leads
     */
    public Comparison compare(long repeats, List<Long> repeated, Scratch scratch) throws IOException {
        Comparison sums = sum(repeats);
        if (offending.isEmpty() && repeats == 0) {
            return sums;
        }
        List<Attempt> attempts = plan(
                repeated.stream()
                        .limit(Uniqueness.mostNamed(sums.source().count(), cap))
                        .toList(),
                sums.unequal() > 0 ? source.differenceFrom(archive, shard) : DifferenceTable.Difference.NONE,
                sums.source(),
                sums.archive(),
                scratch);
        return new Comparison(
                sums.source(),
                sums.archive(),
                sums.misplacedRows(),
                sums.unequal(),
                repeats,
                sums.archiveKeySum(),
                sums.sourceKeySum(),
                attempts);
    }

    /** The same without a plan. */
    public Comparison sum(long repeats) {
        DigestTable left = source.digests();
        DigestTable right = archive.digests();
        Digest sourceTotal = Digest.EMPTY;
        Digest archiveTotal = Digest.EMPTY;
        long misplacedRows = 0;
        int unequal = 0;
        for (int cell = shard * BUCKETS; cell < (shard + 1) * BUCKETS; cell++) {
            if (left.isEmpty(cell) && right.isEmpty(cell)) {
                continue;
            }
            Bucket bucket = bucket(cell);
            boolean equal = bucket.source.equals(bucket.archive);
            sourceTotal = sourceTotal.plus(bucket.source);
            archiveTotal = archiveTotal.plus(bucket.archive);
            misplacedRows += bucket.misplacedRows;
            unequal += equal ? 0 : 1;
            if (bucket.offends()) {
                offending.add(bucket);
            }
        }
        return new Comparison(
                sourceTotal,
                archiveTotal,
                misplacedRows,
                unequal,
                repeats,
                archive.keySum(shard),
                source.keySum(shard),
                List.of());
    }

    /**
     * Adds to {@code cells} each that may hold an offending key, and returns the digest of both sides' rows in them.
     *
     * @param repeats whether a source key may be repeated, which no digest shows if the archive repeats it too
     */
    public Digest chooseAll(boolean repeats, BitSet cells) {
        Digest rows = Digest.EMPTY;
        for (int cell = shard * BUCKETS; cell < (shard + 1) * BUCKETS; cell++) {
            Bucket bucket = bucket(cell);
            if (repeats || bucket.offends()) {
                cells.set(cell);
                rows = rows.plus(bucket.source).plus(bucket.archive);
            }
        }
        return rows;
    }

    private Bucket bucket(int cell) {
        DigestTable left = source.digests();
        DigestTable right = archive.digests();
        return new Bucket(
                cell % BUCKETS, left.digest(cell), right.digest(cell), left.misplaced(cell) + right.misplaced(cell));
    }

    private List<Attempt> plan(
            List<Long> repeated,
            DifferenceTable.Difference difference,
            Digest sourceTotal,
            Digest archiveTotal,
            Scratch scratch)
            throws IOException {
        int enough = DifferenceTable.pastCap(cap);
        List<MisplacedKey> strays =
                source.misplaced(shard).stream().limit(enough).toList();
        Set<Long> known = new LinkedHashSet<>();
        strays.forEach(key -> known.add(key.key()));
        archive.misplaced(shard).stream().limit(enough).forEach(key -> known.add(key.key()));
        Set<Long> named = new LinkedHashSet<>(known);
        // Past the cap of misplaced keys, any other key might be one whose copy in the archive nobody looks for.
        if (known.size() < enough) {
            named.addAll(difference.enoughFor(cap));
            known.addAll(repeated);
        }
        boolean decoded = difference.complete() || named.size() > cap || repeated.size() >= enough;
        named.addAll(known);
        List<Long> uneven = canSkipContent(difference, sourceTotal, archiveTotal)
                ? named.stream()
                        .filter(key -> difference.isOdd(key) && !known.contains(key))
                        .toList()
                : List.of();
        Leads leads = new Leads(shard, List.copyOf(named), uneven, List.of(), strays, false);

        List<Attempt> attempts = new ArrayList<>();
        if (decoded) {
            long weight = uneven.stream().mapToLong(difference.weights()::get).sum();
            attempts.add(new Attempt(Attempt.Kind.JOIN, leads.store(scratch), Digest.EMPTY, weight));
        }
        if (!offending.isEmpty()) {
            attempts.addAll(byBucket(leads.naming(List.copyOf(known)), difference.estimate(), scratch));
        }
        return attempts;
    }

    /**
     * Whether keys of odd weight can be joined without their content. A key that then lies once on each side stays
     * undecided, so the table must be up to date, and a complete list must be unlikely to meet a shared fingerprint.
     * Where keys may repeat, only the content gives any key its kind.
     */
    private boolean canSkipContent(DifferenceTable.Difference difference, Digest sourceTotal, Digest archiveTotal) {
        long pairs = difference.weights().size() * Math.max(sourceTotal.count(), archiveTotal.count());
        return !keysRepeat
                && difference.totalWeight() == DifferenceTable.weightOf(sourceTotal.minus(archiveTotal))
                && (pairs < FEW_PAIRS || !difference.isJoinedWhole(cap));
    }

    /** The attempts that need no table from the first read. Each also takes the keys of {@code known}. */
    private List<Attempt> byBucket(Leads known, long estimate, Scratch scratch) throws IOException {
        List<Attempt> attempts = new ArrayList<>();
        List<Bucket> sure = offending.stream().limit(cap + 1L).toList();
        List<Bucket> likely = likelyToPassCap(estimate);
        long rows = likely.stream().mapToLong(Bucket::rows).sum();
        if (rows > Math.max(FEW_ROWS, MOST_JOINED_ROWS_PER_KEY * Math.min(estimate, cap + 1L))) {
            attempts.add(new Attempt(
                    Attempt.Kind.BUILD_TABLES, with(known, likely, true).store(scratch), Digest.EMPTY, 0));
        } else if (likely.size() < sure.size()) {
            attempts.add(Attempt.join(with(known, likely, false).store(scratch), digest(likely)));
        }
        attempts.add(Attempt.join(with(known, sure, false).store(scratch), digest(sure)));
        return attempts;
    }

    private static Leads with(Leads known, List<Bucket> buckets, boolean forTables) {
        return new Leads(
                known.shard(),
                known.keys(),
                List.of(),
                buckets.stream().map(Bucket::number).toList(),
                known.misplaced(),
                forTables);
    }

    private static Digest digest(List<Bucket> buckets) {
        return buckets.stream()
                .map(bucket -> bucket.source.plus(bucket.archive))
                .reduce(Digest.EMPTY, Digest::plus);
    }

    /** Few buckets that should hold twice the cap, or else all, if {@code estimate} keys are spread evenly over the rows. */
    private List<Bucket> likelyToPassCap(long estimate) {
        long rows = offending.stream().mapToLong(Bucket::rows).sum();
        double density = Math.min(1, (double) estimate / (double) Math.max(1, rows));
        // Buckets that share their high bits share their directories, so the order by number is kept among equals.
        List<Bucket> byYield = offending.stream()
                .sorted(Comparator.comparing(bucket -> 2 * bucket.evidentKeys() < bucket.rows()))
                .toList();
        List<Bucket> chosen = new ArrayList<>();
        double expected = 0;
        for (Bucket bucket : byYield) {
            if (expected > cap) {
                break;
            }
            chosen.add(bucket);
            expected += Math.max((double) Math.max(1, bucket.evidentKeys()), density * (double) bucket.rows() / 2);
        }
        return chosen;
    }
}
