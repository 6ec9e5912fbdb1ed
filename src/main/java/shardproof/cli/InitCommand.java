package shardproof.cli;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import shardproof.common.BadInputException;
import shardproof.common.LostOutputException;
import shardproof.input.InputException;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.TableSettings;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.survey.Drafter;
import shardproof.survey.JobDraft;

@Command(description = "Look at a sample of both locations, and write a job file to review.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class InitCommand extends Subcommand {

    @Parameters(index = "0", paramLabel = "SOURCE", description = "The folder or s3:// URL above the shards' folders.")
    String source;

    @Parameters(index = "1", paramLabel = "ARCHIVE", description = "The archive's top folder or s3:// URL.")
    String archive;

    @Option(names = "--out", paramLabel = "FILE", description = "The new job file (default: ${DEFAULT-VALUE}).")
    Path out = Path.of("job.yaml");

    @Option(names = "--name", paramLabel = "NAME", description = "The job's name (default: ${DEFAULT-VALUE}).")
    String name = "archive-check";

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

    @Override
    public Integer call() throws IOException {
        Job.checkName(name);
        if (Files.exists(out, LinkOption.NOFOLLOW_LINKS)) {
            throw new FileAlreadyExistsException(out.toString());
        }
        String sourceFolder = Locations.folder(source, Path.of(""));
        String archiveFolder = Locations.folder(archive, Path.of(""));
        String home = Locations.folder("", out.resolveSibling(""));
        if (home.startsWith(sourceFolder) || home.startsWith(archiveFolder)) {
            throw new BadInputException(out + " would lie in the input; choose another place with --out");
        }
        Map<String, String> profiles = new HashMap<>();
        profiles.compute(sourceFolder, (_, _) -> sourceProfile);
        profiles.compute(archiveFolder, (_, _) -> archiveProfile);
        TableSettings table = catalog == null && signAs == null
                ? null
                : new TableSettings(TableSettings.Format.ICEBERG, catalog, signAs);
        JobDraft draft;
        try (Store store = Stores.open()) {
            draft = Drafter.draft(sourceFolder, archiveFolder, table, profiles, store);
        } catch (InputException e) {
            throw new BadInputException(e.refusal().reason());
        }
        String text = draft.yaml(name, home, sourceProfile, archiveProfile);
        try {
            Files.writeString(out, text, StandardOpenOption.CREATE_NEW);
        } catch (IOException e) {
            throw LostOutputException.of(out, e);
        }

        text.lines().forEach(this::say);
        say("");
        draft.warnings().forEach(warning -> say("Note: " + warning));
        say("Wrote " + out + ". Review it, above all the key, then run 'shardproof plan' on it.");
        return ExitCode.OK;
    }
}
