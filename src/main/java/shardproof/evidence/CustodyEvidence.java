package shardproof.evidence;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import shardproof.certificate.ActVolume;
import shardproof.control.custody.export.JobExport;
import shardproof.control.service.EvidenceNames;
import shardproof.job.ShardSet;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.VanishedSourceRule;
import shardproof.task.ListIndex;

/** The evidence that a job's custody names. An audit of the bundle needs it, and so do the gates of a restored ledger. */
final class CustodyEvidence {
    private final JobExport export;
    private final Custody custody;
    private final Map<String, Boolean> wholeNodes = new HashMap<>();

    CustodyEvidence(JobExport export) {
        this.export = export;
        custody = export.owed();
    }

    /** Copies as much as the service still has. */
    void copyTo(EvidenceExport target) throws IOException {
        List<Obligation> needed = custody.obligations().stream()
                .filter(each -> each.isOpen() || each.covers())
                .toList();
        EvidenceNames names = EvidenceNames.ofRecords(custody.lineage(needed));
        // The export holds the job's own map.
        target.copyEach(Stream.concat(names.roots().stream(), names.pages().stream())
                .filter(name -> !name.equals(export.job().mapSha256()))
                .toList());
        for (String root : names.roots()) {
            copyWithPages(root, target);
            target.copyArchive(root);
        }
        for (String node : names.archiveNodes()) {
            target.copyArchive(node);
        }
        target.copyEach(custody.tallies().stream().map(Custody.Counted::tally).toList());
        copyLists(target);
        for (VanishedSourceRule.Watched source : custody.watched()) {
            if (source.manifest() != null) {
                copyWithPages(source.manifest(), target);
            }
        }
        for (Obligation owed : export.forgotten().obligations()) {
            if (owed.covers()) {
                copyWithPages(requireNonNull(owed.cover()).manifest(), target);
            }
        }
        var _ = ActVolume.read(custody.actVolumes(), target::copyIfKept);
    }

    /** Names the shards of which the folder lacks a part of a manifest, and says if it lacks acts or keys. */
    void warnOfLosses(EvidenceFolder folder, Consumer<String> warnings) throws IOException {
        SortedSet<Integer> lacking = new TreeSet<>();
        for (Obligation owed : custody.obligations()) {
            if (owed.covers() && !isWhole(folder, requireNonNull(owed.cover()).manifest())) {
                lacking.add(owed.shard());
            }
        }
        if (!lacking.isEmpty()) {
            warnings.accept(
                    "The bundle lacks parts of the manifests of the shards " + ShardSet.format(List.copyOf(lacking))
                            + ", which can still be audited. Keep any other bundle or export that has those manifests.");
        }
        var objects = new SealedObjects(folder, export);
        if (!ActVolume.read(custody.actVolumes(), objects::find).whole()) {
            warnings.accept("The bundle lacks the signed records of some early erasures, which still count."
                    + " Keep any other bundle that has them.");
        }
        if (lacksLists(objects)) {
            warnings.accept(
                    "The bundle lacks some lists of erased rows, which are lost. Its audit fails while such an erasure is half done, and top-ups after its restore wait for those lists.");
        }
        SortedSet<String> forgotten = new TreeSet<>();
        for (Obligation owed : export.forgotten().obligations()) {
            if (owed.covers()
                    && withPages(folder, requireNonNull(owed.cover()).manifest())
                            .isEmpty()) {
                forgotten.add(owed.job());
            }
        }
        if (!forgotten.isEmpty()) {
            warnings.accept(
                    "The bundle lacks parts of the manifests of the forgotten jobs " + String.join(", ", forgotten)
                            + ", which a restored gate may need. Keep any other bundle or export that has those manifests.");
        }
        new BundledKeys(folder, export).warnOfLosses(warnings);
    }

    private void copyLists(EvidenceExport target) throws IOException {
        for (String name : listIndexes(custody)) {
            target.copyEach(target.copyIfKept(name).map(ListIndex::parse).stream()
                    .flatMap(ListIndex::pieces)
                    .map(ListIndex.Piece::name)
                    .toList());
        }
    }

    private boolean lacksLists(SealedObjects objects) throws IOException {
        for (String name : listIndexes(custody)) {
            if (objects.find(name)
                    .map(ListIndex::parse)
                    .filter(index -> index.pieces().allMatch(piece -> objects.has(piece.name())))
                    .isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private static List<String> listIndexes(Custody custody) {
        return Stream.concat(
                        OpenErasures.of(custody).selectors().stream(), custody.closedLists().all().reversed().stream())
                .flatMap(each -> Stream.ofNullable(each.list()))
                .flatMap(list -> list.indexes().stream())
                .distinct()
                .toList();
    }

    private static void copyWithPages(String node, EvidenceExport target) throws IOException {
        target.copyEach(target.copyIfKept(node).map(Node::parse).stream()
                .flatMap(found -> found.pages().stream())
                .map(Page::sha256)
                .toList());
    }

    /** Empty unless the folder has the node and all its pages. */
    private static Optional<Node> withPages(EvidenceFolder folder, String name) throws IOException {
        return folder.find(name)
                .map(Node::parse)
                .filter(found -> found.pages().stream()
                        .allMatch(page -> Files.exists(folder.nodes().resolve(page.sha256()))));
    }

    private boolean isWhole(EvidenceFolder folder, String name) throws IOException {
        if (!wholeNodes.containsKey(name)) {
            Optional<Node> node = withPages(folder, name);
            String archive = node.map(found -> found.facts().get(Node.ARCHIVE)).orElse(null);
            wholeNodes.put(name, node.isPresent() && (archive == null || isWhole(folder, archive)));
        }
        return requireNonNull(wholeNodes.get(name));
    }
}
