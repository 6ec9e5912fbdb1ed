package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import shardproof.common.VectorChoice;
import shardproof.generate.TrainingTable;

/**
 * Runs that the build makes once, so that the JVM can keep their classes and method profiles. With these it optimises
 * a scan at once, and its threads do not first fight over counters. Input of another kind is profiled when it comes.
 */
public final class Training {
    private Training() {}

    /**
     * Writes just enough rows and files for each loop to become hot. This is left to another JVM, since every start
     * loads all that a cache holds.
     */
    static void writeData(Path folder) throws IOException {
        for (TrainingTable table : TrainingTable.ALL) {
            table.write(folder.resolve(table.name()));
        }
        generate(
                folder.resolve("revisions"),
                "--rows=60000 --workspaces=600 --shards=40 --whale-share=0.6 --time-order --damage=20"
                        + " --kinds=missing,altered,duplicate-in-source,batch-written-twice,column-cut-short");
        generate(folder.resolve("sound"), "--rows=100 --workspaces=4 --shards=2 --damage=none");
    }

    /** Takes the folder that {@link #writeData} has filled. */
    public static void main(String[] arguments) {
        System.setProperty(VectorChoice.PLAIN_ONLY, "true");
        Path revisions = Path.of(arguments[0], "revisions");
        Path sound = Path.of(arguments[0], "sound");
        String wave = sound.resolve("wave").toString();
        for (TrainingTable table : TrainingTable.ALL) {
            Path set = Path.of(arguments[0], table.name());
            WarmUp.run("verify", job(set), state(set), "--json");
        }
        WarmUp.run("verify", job(revisions), state(revisions));
        WarmUp.run("status", job(revisions), state(revisions));
        WarmUp.run("verify", job(sound), state(sound));
        WarmUp.run("certificate", job(sound), state(sound), "--shard=0", "--out", wave);
        WarmUp.run("check", wave, state(sound), "--shard=0");
        System.exit(ExitCode.OK);
    }

    private static void generate(Path set, String options) {
        WarmUp.run(Stream.concat(Stream.of("generate", "--out=" + set), Stream.of(options.split(" ")))
                .toArray(String[]::new));
    }

    private static String job(Path set) {
        return set.resolve("job.yaml").toString();
    }

    private static String state(Path set) {
        return "--state=" + set.resolve("state");
    }
}
