package shardproof.worker.compare;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import shardproof.reconcile.Join;
import shardproof.reconcile.Offender;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.Side;
import shardproof.workstore.ReadAhead;
import shardproof.workstore.Scratch;

/** The paths of the files in which some offending keys lie. */
record OffenceFiles(List<Join.Input> inputs, Map<Join.Place, String> paths) {
    /** One key's files, up to {@link Offender#MAX_FILES} a side, and whether those are {@code all}. */
    record Named(List<String> source, List<String> archive, boolean all) {}

    /** Holds the paths of few runs at a time. {@code runs} opens the input with a number. */
    static OffenceFiles lookUp(
            List<Join.Offence> offences,
            List<Join.Input> inputs,
            Scratch scratch,
            ReadAhead.Fetch<Integer, Scratch.Index> runs)
            throws IOException {
        Map<Integer, Set<Integer>> byInput = new HashMap<>();
        for (Join.Offence offence : offences) {
            for (Join.Place place : offence.places()) {
                byInput.computeIfAbsent(place.input(), _ -> new TreeSet<>()).add(place.file());
            }
        }
        Map<Join.Place, String> paths = new HashMap<>();
        scratch.readAhead()
                .forEach(
                        List.copyOf(byInput.entrySet()),
                        _ -> 0,
                        files -> RunWriter.paths(runs.apply(files.getKey())),
                        (files, names) -> files.getValue()
                                .forEach(file -> paths.put(new Join.Place(files.getKey(), file), names.get(file))));
        return new OffenceFiles(inputs, paths);
    }

    Named of(Join.Offence offence) {
        List<String> source = on(Side.SOURCE, offence);
        List<String> archive = on(Side.ARCHIVE, offence);
        return new Named(
                source.subList(0, Math.min(source.size(), Offender.MAX_FILES)),
                archive.subList(0, Math.min(archive.size(), Offender.MAX_FILES)),
                !offence.placesCut() && Math.max(source.size(), archive.size()) <= Offender.MAX_FILES);
    }

    private List<String> on(Side side, Join.Offence offence) {
        // No stream: this runs for each offender, mostly before it is compiled.
        List<String> files = new ArrayList<>(1);
        for (Join.Place place : offence.places()) {
            String path = requireNonNull(paths.get(place));
            if (inputs.get(place.input()).side() == side && !files.contains(path)) {
                files.add(path);
            }
        }
        files.sort(null);
        return files;
    }
}
