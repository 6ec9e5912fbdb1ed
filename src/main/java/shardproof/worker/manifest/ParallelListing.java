package shardproof.worker.manifest;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.workstore.ReadAhead;

/**
 * Lists a range of a remote folder with many requests at once. It begins alone, learns how many files lie between two known
 * paths, and cuts the rest at those. Where no path is known, it guesses.
 */
final class ParallelListing<T> {
    private static final int FIRST_FILES = 1990;

    /** Each cut costs three requests, and a page has 1,000 files. */
    private static final int PIECE_FILES = 7980;

    private static final int GUESSED_PIECES = 32;

    private final Listing listing;
    private final String folder;
    private final NavigableSet<String> known;
    private final Function<StoredFile, Optional<T>> selector;
    private final BooleanSupplier goesOn;

    /** What was selected before the {@code rest}, which is yet to be listed. */
    private record Piece<T>(List<T> selected, List<PathRange> rest) {}

    /** Many threads call {@code selector} and {@code goesOn}. The {@code known} paths should be spread evenly, and need not exist. */
    ParallelListing(
            Listing listing,
            String folder,
            Collection<String> known,
            Function<StoredFile, Optional<T>> selector,
            BooleanSupplier goesOn) {
        this.listing = listing;
        this.folder = folder;
        this.known = ImmutableSortedSet.copyOf(PathRange.BYTE_ORDER, known);
        this.selector = selector;
        this.goesOn = goesOn;
    }

    /** In the store's order. */
    List<T> select(PathRange range) throws IOException {
        Piece<T> first = visit(range, Stores.isRemote(folder) ? FIRST_FILES : Integer.MAX_VALUE);
        return Stream.concat(
                        first.selected().stream(),
                        selectEach(first.rest()).stream().flatMap(List::stream))
                .toList();
    }

    private List<List<T>> selectEach(List<PathRange> ranges) throws IOException {
        if (ranges.isEmpty()) {
            return List.of();
        }
        List<Piece<T>> pieces = new ArrayList<>();
        ReadAhead.forPath(folder)
                .forEach(ranges, _ -> 0, range -> visit(range, 2 * PIECE_FILES), (_, piece) -> pieces.add(piece));
        Iterator<List<T>> later = selectEach(
                        pieces.stream().flatMap(piece -> piece.rest().stream()).toList())
                .iterator();
        pieces.forEach(piece -> piece.rest().forEach(_ -> piece.selected().addAll(later.next())));
        return Lists.transform(pieces, Piece::selected);
    }

    private Piece<T> visit(PathRange range, int mostFiles) throws IOException {
        List<T> selected = new ArrayList<>();
        List<String> seen = new ArrayList<>();
        listing.visit(folder, range, file -> {
            selector.apply(file).ifPresent(selected::add);
            if (mostFiles < Integer.MAX_VALUE) {
                seen.add(file.path());
            }
            return seen.size() < mostFiles && goesOn.getAsBoolean();
        });
        boolean ended = seen.size() < mostFiles || seen.getLast().equals(range.upTo());
        return new Piece<>(selected, ended ? List.of() : cut(new PathRange(seen.getLast(), range.upTo()), seen));
    }

    private List<PathRange> cut(PathRange rest, List<String> seen) {
        long passed = known.tailSet(seen.getFirst(), true).stream()
                .takeWhile(path -> !PathRange.precedes(seen.getLast(), path))
                .count();
        long step = Math.max(1, passed * PIECE_FILES / seen.size());
        List<PathRange> pieces = new ArrayList<>();
        String after = seen.getLast();
        long ahead = 0;
        for (String path : known.tailSet(after, false)) {
            if (rest.upTo() != null && !PathRange.precedes(path, rest.upTo())) {
                break;
            }
            if (++ahead % step == 0 && PathRange.precedes(after, path)) {
                pieces.add(new PathRange(after, path));
                after = path;
            }
        }
        pieces.add(new PathRange(after, rest.upTo()));
        return ahead == 0 ? rest.split(folder, seen, GUESSED_PIECES) : pieces;
    }
}
