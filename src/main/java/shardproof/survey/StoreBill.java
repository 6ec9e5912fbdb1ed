package shardproof.survey;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import shardproof.common.Parallel;
import shardproof.store.ReadCost;
import shardproof.store.Store;
import shardproof.store.s3.RequestCap;
import shardproof.survey.SampledListing.Entry;

/**
 * What a store will charge for one side's first {@code verify}. No listing shows a file's encryption or whether its checksum can
 * be used, so some files are asked, and the others are taken to be like them (journal/request-cap-and-bill.md).
 */
final class StoreBill {
    private static final int ASKED_FILES = 64;
    private static final double GB = 1 << 30;

    /** Amazon's list prices in dollars, in us-east-1. */
    private static final Price STANDARD = new Price(0.40e-6, 0);

    private static final Price INFREQUENT = new Price(1e-6, 0.01);
    private static final Map<String, Price> BY_CLASS =
            Map.of("STANDARD_IA", INFREQUENT, "ONEZONE_IA", INFREQUENT, "GLACIER_IR", new Price(10e-6, 0.03));
    private static final double KMS_REQUEST = 3e-6;

    /** A GB from the cheapest instant tier spends 30 days at $0.023 a month and 60 at $0.0125, instead of $0.004. */
    private static final double TIER_RESET_A_GB = 0.036;

    private final String side;
    private final List<Entry> files;
    private final List<Asked> asked;

    private record Price(double aRequest, double aGb) {}

    private record Asked(Entry entry, ReadCost cost) {}

    private StoreBill(String side, List<Entry> files, List<Asked> asked) {
        this.side = side;
        this.files = files;
        this.asked = asked;
    }

    /** A file that gives no answer is left to the trial scan, which reports such faults. */
    static StoreBill of(Store store, String side, List<Entry> files) throws IOException {
        List<Optional<Asked>> answers = Parallel.map(choose(files), Folders.REQUESTS, entry -> {
            try {
                return store.readCost(entry.file().physical()).map(cost -> new Asked(entry, cost));
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                return Optional.empty();
            }
        });
        return new StoreBill(
                side, files, answers.stream().flatMap(Optional::stream).toList());
    }

    /** A file that must be restored before it can be read, if one was among those asked. */
    Optional<String> archivedFile() {
        return asked.stream()
                .filter(each -> each.cost().needsRestore())
                .map(each -> each.entry().file().path())
                .findFirst();
    }

    /** @param onAmazon whether prices and quotas are known */
    List<String> notes(boolean onAmazon) {
        List<String> notes = new ArrayList<>();
        if (asked.isEmpty()) {
            return notes;
        }
        double downloads = ratio(each -> size(each.entry()) * each.cost().downloads(), StoreBill::size);
        if (downloads > 1) {
            notes.add(text(
                    "About %.0f%% of the %s's bytes are downloaded twice, since the store has no checksum that confirms them.",
                    Math.max(1, 100 * (downloads - 1)), side));
        }
        if (!onAmazon) {
            return notes;
        }
        double requestsAFile = ratio(each -> each.cost().requests(), _ -> 1);
        double kmsRequests = total(_ -> 1)
                * ratio(each -> each.cost().callsKms() ? each.cost().requests() : 0, _ -> 1);
        double forRequests = requestsAFile * total(entry -> priceOf(entry).aRequest());
        double forRetrieval = downloads * total(entry -> priceOf(entry).aGb() * size(entry) / GB);
        double forKms = kmsRequests * KMS_REQUEST;
        notes.add(text(
                "At Amazon's list prices, reading the %s costs about $%,.2f: $%,.2f for requests, $%,.2f for retrieval and"
                        + " $%,.2f for KMS.",
                side, forRequests + forRetrieval + forKms, forRequests, forRetrieval, forKms));
        if (kmsRequests > 0) {
            notes.add(text(
                    "Reading the %s takes about %,.0f requests to KMS, since its files have no Bucket Key. The whole account may"
                            + " make 10,000 to 100,000 a second, by region, so set %s to leave room for production.",
                    side, kmsRequests, RequestCap.VARIABLE));
        }
        double tiered = total(entry -> entry.storage().storageClass().equals("INTELLIGENT_TIERING") ? size(entry) : 0);
        if (tiered > 0) {
            notes.add(text(
                    "Each read of the %s, an audit's too, moves its files in Intelligent-Tiering to the dearest tier, which"
                            + " adds up to $%,.2f over 90 days.",
                    side, tiered / GB * TIER_RESET_A_GB));
        }
        return notes;
    }

    /** Evenly by weight and in the order of size, so that each stands for as many files, and large ones get their share. */
    private static List<Entry> choose(List<Entry> files) {
        if (files.size() <= ASKED_FILES) {
            return files;
        }
        double step = files.stream().mapToDouble(Entry::weight).sum() / ASKED_FILES;
        List<Entry> chosen = new ArrayList<>();
        double passed = 0;
        for (Entry entry : files.stream()
                .sorted(Comparator.comparingDouble(StoreBill::size))
                .toList()) {
            for (passed += entry.weight(); (chosen.size() + 0.5) * step <= passed; ) {
                chosen.add(entry);
            }
        }
        return chosen;
    }

    private double ratio(ToDoubleFunction<Asked> part, ToDoubleFunction<Entry> whole) {
        double all = asked.stream().map(Asked::entry).mapToDouble(whole).sum();
        return all == 0 ? 1 : asked.stream().mapToDouble(part).sum() / all;
    }

    private double total(ToDoubleFunction<Entry> figure) {
        return files.stream()
                .mapToDouble(entry -> entry.weight() * figure.applyAsDouble(entry))
                .sum();
    }

    private static Price priceOf(Entry entry) {
        return BY_CLASS.getOrDefault(entry.storage().storageClass(), STANDARD);
    }

    private static double size(Entry entry) {
        return entry.file().size();
    }

    @FormatMethod
    private static String text(String format, Object... values) {
        return String.format(Locale.ROOT, format, values);
    }
}
