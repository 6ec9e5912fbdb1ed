package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;

/** A local archive whose files are hard links of the source's. */
class HardLinksTest extends OnSite {
    @Test
    @KnownBug("deleting one name of a file changes the version of its other name")
    void deletingAReleasedFileVoidsNoOtherShard() throws IOException {
        site.delete(archive(0));
        Files.createLink(site.path(archive(0)), site.path(source(0)));
        site.verify();
        String certificate = site.certificate(1);

        for (String file : site.deletable(0)) {
            site.delete(file);
        }

        assertThat(site.check(1, certificate).refusal()).isNull();
    }
}
