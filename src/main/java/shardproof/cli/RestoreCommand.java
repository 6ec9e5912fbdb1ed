package shardproof.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.api.Reply;
import shardproof.cli.client.Connection;
import shardproof.common.BadInputException;
import shardproof.control.custody.export.JobExport;
import shardproof.evidence.Bundle;
import shardproof.job.ShardSet;

@Command(
        description = {
            "Add a bundle's job and releases to a state or cluster that lacks them.",
            "It is the cure for a lost state or an old backup. It adds no verdict, and voids those of that job."
        })
final class RestoreCommand extends Subcommand {
    @Mixin
    private final BundleOptions bundleOptions = new BundleOptions();

    @Mixin
    private final ConnectionOptions where = new ConnectionOptions();

    @Option(
            names = "--key-stolen",
            description =
                    "Declare for good that others know the job's hash key. The job then verifies no further shard.")
    private boolean keyStolen;

    @Override
    public Integer call() throws IOException {
        if (bundleOptions.file == null) {
            throw new BadInputException("give the bundle: --bundle FILE");
        }
        try (Bundle bundle = Bundle.open(bundleOptions.file)) {
            JobExport export = bundleOptions.read(bundle);
            try (Connection service = where.openOrCreate(export.job())) {
                Bundle.Restored restored = bundle.restore(export, service, keyStolen);
                Reply.Imported imported = restored.imported();
                say("Restored " + imported.job().name()
                        + (imported.shards().isEmpty()
                                ? ", with its acts"
                                : ", with the shards " + ShardSet.format(imported.shards()))
                        + ".");
                if (restored.damagedFiles() > 0) {
                    throw new BadInputException(bundleOptions.file
                            + " is damaged: its releases are restored, but some files of its evidence are not ("
                            + restored.damagedFiles() + "). Restore another copy of it too");
                }
                bundle.warnOfLosses(export, this::remark);
                if (keyStolen && !export.context().keyStolen()) {
                    remark("Save a new bundle, since this one does not know of the theft.");
                } else if (!checkpoints().lackingIn(export).isEmpty()) {
                    remark(
                            "This account has seen obligations or acts of the job that the bundle lacks. Unless the ledger"
                                    + " has them already, no gate or audit can pass.");
                }
                say("Restore any newer bundle too, and then run verify.");
            }
        }
        return ExitCode.OK;
    }
}
