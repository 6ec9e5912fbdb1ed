package shardproof.rules.custody;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import shardproof.job.Locations;
import shardproof.job.TableSettings;
import shardproof.rules.StoreRule;
import shardproof.store.Place;
import shardproof.store.Stores;

/**
 * Which files one archive shares with another, as far as their places and their whole patterns tell. An archive has all files below
 * its top folder, except those that it skips, and those under another value of a folder {@code name=value} that its pattern spells out.
 *
 * <p>{@link #UNKNOWN} never helps a permission. Ask {@link #mayShareFiles} where a pass needs two archives to differ, or where a bad
 * finding about one concerns the other. Ask {@link #isWithin} where a pass needs them to be one.
 *
 * <p>Two places are two stores unless {@code at} names both. A gateway that serves another store's files shows only in those files.
 */
public enum Overlap {
    SAME,
    /** Every file of the first is one of the second, which may have more. */
    WITHIN,
    /** Every file of the second is one of the first, which may have more. */
    AROUND,
    /** They lie in one store, and each may have files that the other has, and files that it lacks. */
    PARTLY,
    /** No file belongs to both. */
    APART,
    /** Their paths could lead to the same files, and it is not known whether they lie in one store. */
    UNKNOWN;

    public static Overlap of(Home one, Home other) {
        Overlap folders = of(one.side(), other.side());
        if (folders == APART || arePatternsApart(one, other)) {
            return APART;
        }
        if (folders == UNKNOWN) {
            return UNKNOWN;
        }
        return of(hasAllPaths(other, one), hasAllPaths(one, other));
    }

    /** The same for all that lies below two top folders, of archives or of sources. */
    public static Overlap of(StoreRule.Side one, StoreRule.Side other) {
        if (!Locations.overlap(one.folder(), other.folder())) {
            return APART;
        }
        if (!isPlaced(one) || !isPlaced(other)) {
            return UNKNOWN;
        }
        if (one.places().stream().anyMatch(place -> isAmong(place, other.places()))) {
            return of(one.folder().startsWith(other.folder()), other.folder().startsWith(one.folder()));
        }
        // The name of a local place includes the mounts below its folder, so those of two folders do not compare.
        return (Stores.isRemote(one.folder()) || one.folder().equals(other.folder())) ? APART : UNKNOWN;
    }

    /** Whether some file may belong to both. */
    public boolean mayShareFiles() {
        return this != APART;
    }

    /** Whether every file of the first is known to be one of the second. */
    public boolean isWithin() {
        return this == SAME || this == WITHIN;
    }

    private static Overlap of(boolean within, boolean around) {
        if (within) {
            return around ? SAME : WITHIN;
        }
        return around ? AROUND : PARTLY;
    }

    private static boolean isPlaced(StoreRule.Side side) {
        return !side.places().isEmpty() && !side.places().contains(Place.UNKNOWN);
    }

    private static boolean isAmong(Place place, List<Place> names) {
        return names.stream().anyMatch(name -> name.admits(place) || place.admits(name));
    }

    private static boolean arePatternsApart(Home one, Home other) {
        return !Maps.difference(one.speltOut(), other.speltOut())
                        .entriesDiffering()
                        .isEmpty()
                || one.skipsAllOf(other)
                || other.skipsAllOf(one);
    }

    /** Whether {@code outer} has every path that {@code inner} has. */
    private static boolean hasAllPaths(Home outer, Home inner) {
        Map<Integer, String> spelt = inner.speltOut();
        return inner.folder().startsWith(outer.folder())
                && spelt.entrySet().containsAll(outer.speltOut().entrySet())
                && inner.settings().skip().containsAll(outer.settings().skip())
                && TableSettings.findSameFiles(
                        outer.settings().table(), inner.settings().table())
                && (outer.settings().table() == null || inner.folder().equals(outer.folder()));
    }
}
