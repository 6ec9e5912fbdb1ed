package shardproof.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.store.Place;

/** The keys that the job file takes alike under {@code archive}, {@code source} and each of {@code source.shards}. */
final class SideSection {
    private SideSection() {}

    /** A section's own keys, and then these. */
    static String[] keysWith(String... own) {
        return Stream.concat(
                        Stream.of(own),
                        Stream.of(
                                "profile",
                                "names",
                                "uncompared",
                                "units",
                                "nulls",
                                "skip",
                                "at",
                                "assume",
                                "format",
                                "csv"))
                .toArray(String[]::new);
    }

    static SideSettings read(
            Function<String, Optional<Setting>> section, List<Column> columns, List<String> key, boolean archive) {
        Optional<Setting> profile = section.apply("profile");
        String profileName = profile.map(Setting::text).orElse(null);
        profile.ifPresent(given -> given.check(() -> JobRules.checkProfile(profileName)));

        Map<String, List<String>> names = new HashMap<>();
        section.apply("names").ifPresent(given -> {
            given.entries().forEach(entry -> names.put(entry.name(), entry.texts()));
            given.check(() -> ColumnRules.checkNames(names, columns));
        });

        Optional<Setting> uncompared = section.apply("uncompared");
        List<String> uncomparedNames = uncompared.map(Setting::texts).orElse(List.of());
        uncompared.ifPresent(given -> given.check(() -> ColumnRules.checkUncompared(
                uncomparedNames,
                names,
                columns,
                archive
                        && section.apply("format")
                                .filter(format -> !CsvSection.namesFiles(format))
                                .isPresent())));

        Map<String, Unit> units = new HashMap<>();
        for (Setting entry : section.apply("units").map(Setting::entries).orElse(List.of())) {
            String word = entry.text();
            Unit unit = entry.locate(() -> Unit.parse(word));
            entry.check(() -> ColumnRules.checkUnit(entry.name(), unit, columns));
            units.put(entry.name(), unit);
        }

        Map<String, String> nulls = new HashMap<>();
        for (Setting entry : section.apply("nulls").map(Setting::entries).orElse(List.of())) {
            entry.check(() -> ColumnRules.checkNull(entry.name(), columns, key));
            nulls.put(entry.name(), entry.literal());
        }

        Optional<Setting> skip = section.apply("skip");
        List<String> globs = skip.map(Setting::texts).orElse(List.of()).stream()
                .map(glob -> glob.endsWith("/") ? glob.substring(0, glob.length() - 1) : glob)
                .toList();
        skip.ifPresent(given -> given.locate(() -> new SkipGlobs(globs)));

        List<String> at = section.apply("at").map(SideSection::places).orElse(List.of());
        List<Assumption> assume = section.apply("assume")
                .map(given -> assumptions(given, archive))
                .orElse(List.of());
        return new SideSettings(
                profileName, names, uncomparedNames, globs, at, assume, units, nulls, null, null, List.of(), null);
    }

    /** The archive's keys that make it a table; null if it has none. */
    static @Nullable TableSettings table(Setting archive) {
        String catalog = archive.find("catalog").map(Setting::text).orElse(null);
        String signAs = archive.find("signAs").map(Setting::text).orElse(null);
        if (archive.find("format").map(CsvSection::namesFiles).orElse(true)
                && Stream.of("catalog", "signAs", "timeZone")
                        .allMatch(key -> archive.find(key).isEmpty())) {
            return null;
        }
        String word = archive.get("format").text();
        if (CsvSection.namesFiles(archive.get("format"))) {
            throw archive.get("format").fault("only a table takes a catalog, signAs or a timeZone");
        }
        TableSettings.Format format = archive.get("format").locate(() -> TableSettings.Format.parse(word));
        archive.find("catalog").ifPresent(given -> given.locate(() -> new TableSettings(format, catalog, null)));
        archive.find("signAs").ifPresent(given -> given.locate(() -> new TableSettings(format, catalog, signAs)));
        String zone = archive.find("timeZone").map(Setting::text).orElse(null);
        return archive.find("timeZone").orElse(archive).locate(() -> new TableSettings(format, catalog, signAs, zone));
    }

    static SideSettings withNotReadBy(SideSettings side, Setting archive) {
        List<String> engines = archive.find("notReadBy").map(Setting::texts).orElse(List.of());
        return archive.find("notReadBy")
                .orElse(archive)
                .locate(() -> side.withNotReadBy(
                        engines.stream().map(QueryEngine::parse).toList()));
    }

    static SideSettings.Unmapped unmapped(Setting given, boolean live) {
        if (!given.word().equals("ignore")) {
            throw given.fault("unmapped takes only 'ignore'; leave it out to have such rows refused");
        }
        if (!live) {
            throw given.fault("'unmapped: ignore' is for an archive that gains tenants, so it needs 'live: true'");
        }
        return SideSettings.Unmapped.IGNORE;
    }

    private static List<Assumption> assumptions(Setting given, boolean archive) {
        List<String> texts = given.texts();
        List<Assumption> all =
                given.locate(() -> texts.stream().map(Assumption::parse).toList());
        given.check(() -> all.forEach(assumption -> assumption.checkSide(archive)));
        return all;
    }

    private static List<String> places(Setting given) {
        List<String> names = given.texts();
        for (String name : names) {
            if (!new Place(name).isWellFormed()) {
                throw given.fault(
                        "'" + name + "' is not the name of a place; copy one from a refusal or a certificate");
            }
        }
        return names;
    }
}
