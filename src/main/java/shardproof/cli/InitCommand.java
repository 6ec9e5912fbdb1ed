package shardproof.cli;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.common.LostOutputException;
import shardproof.input.InputException;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.TableSettings;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.survey.DatabaseDraft;
import shardproof.survey.Drafter;
import shardproof.survey.JobDraft;

@Command(description = "Look at a sample of both locations, and write a job file to review.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class InitCommand extends Subcommand {
    private static final int NAME_DIGITS = 8;

    @Parameters(
            index = "0",
            paramLabel = "SOURCE",
            description = "The folder or s3:// URL above the shards' folders, or with --table a database's URL.")
    String source;

    @Parameters(index = "1", paramLabel = "ARCHIVE", description = "The archive's top folder or s3:// URL.")
    String archive;

    @Option(names = "--out", paramLabel = "FILE", description = "The new job file (default: ${DEFAULT-VALUE}).")
    Path out = Path.of("job.yaml");

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "The job's name (default: one made from both locations and --out).")
    @Nullable
    String givenName;

    @Option(names = "--source-profile", paramLabel = "NAME", description = "The AWS profile for the source.")
    @Nullable
    String sourceProfile;

    @Option(names = "--archive-profile", paramLabel = "NAME", description = "The AWS profile for the archive.")
    @Nullable
    String archiveProfile;

    @Option(names = "--catalog", paramLabel = "URL", description = "The archive's own URL in an Iceberg REST catalog.")
    @Nullable
    String catalog;

    @Option(
            names = "--sign-as",
            paramLabel = "SERVICE",
            description = "The AWS service that the catalog is, such as glue.")
    @Nullable
    String signAs;

    @Option(
            names = "--table",
            paramLabel = "NAME",
            description = "The table that is the source. It or the URL may have {shard}.")
    @Nullable
    String sourceTable;

    @Option(
            names = "--shard-count",
            paramLabel = "N",
            description = "With --table, how many shards there are (default: 1).")
    int shardCount = 1;

    @Override
    public Integer call() throws IOException {
        if (Files.exists(out, LinkOption.NOFOLLOW_LINKS)) {
            throw new FileAlreadyExistsException(out.toString());
        }
        String archiveFolder = Locations.folder(archive, Path.of(""));
        String name = givenName != null ? givenName : defaultName(archiveFolder);
        Job.checkName(name);
        String home = Locations.folder("", out.resolveSibling(""));
        requireOutside(home, archiveFolder);
        TableSettings table = catalog == null && signAs == null
                ? null
                : new TableSettings(TableSettings.Format.ICEBERG, catalog, signAs);
        try (Store store = Stores.open()) {
            if (sourceTable == null) {
                fromFiles(name, archiveFolder, table, home, store);
            } else {
                write(
                        DatabaseDraft.yaml(
                                name,
                                source,
                                sourceTable,
                                shardCount,
                                DatabaseDraft.archive(archiveFolder, table, archiveProfile, home, store)),
                        List.of());
            }
        } catch (InputException e) {
            throw new BadInputException(e.refusal().reason());
        }
        return ExitCode.OK;
    }

    /** The ledger takes a repeated name for an edit. Jobs for two ranges of one table differ only in their files, so those count too. */
    private String defaultName(String archiveFolder) {
        String from = Stores.isDatabase(source) ? source : Locations.folder(source, Path.of(""));
        String digest = Json.sha256(Arrays.asList(
                from,
                sourceTable,
                archiveFolder,
                out.toAbsolutePath().normalize().toString()));
        return "archive-check-" + digest.substring(0, NAME_DIGITS);
    }

    private void fromFiles(String name, String archiveFolder, @Nullable TableSettings table, String home, Store store)
            throws IOException {
        if (Stores.isDatabase(source) || shardCount != 1) {
            throw new BadInputException("a database's URL and --shard-count need --table NAME");
        }
        String sourceFolder = Locations.folder(source, Path.of(""));
        requireOutside(home, sourceFolder);
        Map<String, String> profiles = new HashMap<>();
        profiles.compute(sourceFolder, (_, _) -> sourceProfile);
        profiles.compute(archiveFolder, (_, _) -> archiveProfile);
        JobDraft draft = Drafter.draft(sourceFolder, archiveFolder, table, profiles, store);
        write(draft.yaml(name, home, sourceProfile, archiveProfile), draft.warnings());
    }

    private void requireOutside(String home, String input) {
        if (home.startsWith(input)) {
            throw new BadInputException(out + " would lie in the input; choose another place with --out");
        }
    }

    private void write(String text, List<String> warnings) throws IOException {
        try {
            Files.createFile(out);
        } catch (IOException e) {
            throw LostOutputException.of(out, e);
        }
        try {
            Files.writeString(out, text);
        } catch (IOException e) {
            // A part of a job may be a valid job.
            throw LostOutputException.takingBack(out, e, List.of(out));
        }
        text.lines().forEach(this::say);
        say("");
        warnings.forEach(warning -> say("Note: " + warning));
        say("Wrote " + out + ". Review it, above all the key, then run 'shardproof plan' on it.");
    }
}
