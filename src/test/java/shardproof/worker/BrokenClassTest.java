package shardproof.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.store.local.LocalStore;
import shardproof.task.Assignment;
import shardproof.task.ScratchTask;

class BrokenClassTest {
    @Test
    void aClassThatCannotBeInitialisedReachesTheHandlerThatEndsTheProcess(@TempDir Path folder) throws Exception {
        var task = new Assignment("task", "job", "revision", new ScratchTask.Delete(List.of()), false);
        var given = new AtomicBoolean();
        var died = new CompletableFuture<Throwable>();
        var threads = Executors.newCachedThreadPool(Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((_, cause) -> died.complete(cause))
                .factory());
        Api leader = new Api() {
            @Override
            public <R> R call(Request<R> request) {
                if (request instanceof Request.Poll) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                    return request.replyType()
                            .cast(new Reply.Assigned(
                                    given.getAndSet(true) ? List.of() : List.of(task), List.of(), List.of(), 1));
                }
                throw new ExceptionInInitializerError(new IOException("Too many open files"));
            }
        };

        try (Worker _ = Worker.start("worker", leader, new LocalStore(), folder, 1, threads, TaskRunner::run)) {
            assertThat(died.get(1, TimeUnit.MINUTES)).hasRootCauseMessage("Too many open files");
        }
    }
}
