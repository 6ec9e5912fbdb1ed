package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import shardproof.cluster.ControlWarmUp;
import shardproof.job.JobFile;

/** What the build runs for the cache of a control node's classes. */
public final class ControlTraining {
    private ControlTraining() {}

    /** Takes the folder that {@link WarmUp} has filled. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path folder = Path.of(arguments[0]);
        WarmUp.run("node", "control", "--help");
        new ControlWarmUp(folder)
                .run(JobFile.load(folder.resolve("sound/job.yaml")).job());
        System.exit(ExitCode.OK);
    }
}
