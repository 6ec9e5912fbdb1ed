package shardproof.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import shardproof.manifest.Span;
import shardproof.task.Chunk;
import shardproof.task.Task;
import shardproof.work.Ref;

class TallyTest {
    private static final Task.Scan SCAN = new Task.Scan(new Chunk(0, new Span("", 2, "/a", "/b"), 9), new Ref("", 4));

    private final Tally tally = new Tally();

    @Test
    void onlyTheFilesOfRunningScansCountAsBegun() {
        try (var running = tally.new TaskFiles(SCAN);
                var other = tally.new TaskFiles(new Task.Inspect("node", 0, 1))) {
            running.begin();
            other.begin();
            try (var ending = tally.new TaskFiles(SCAN)) {
                ending.begin();
                ending.begin();
                assertThat(tally.activity().filesBegun()).isEqualTo(3);
            }
            assertThat(tally.activity().filesBegun()).isEqualTo(1);
        }
    }
}
