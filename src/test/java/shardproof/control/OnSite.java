package shardproof.control;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a {@link Site} of its own. The time limit only turns a hang into a failure. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class OnSite {
    public Site site;

    @BeforeEach
    public void open(@TempDir(factory = SiteFolders.class) Path folder) throws IOException {
        site = new Site(folder);
    }

    @AfterEach
    void close() throws IOException {
        site.close();
    }
}
