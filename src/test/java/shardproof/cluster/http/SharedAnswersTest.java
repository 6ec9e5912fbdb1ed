package shardproof.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.api.Role;
import shardproof.cluster.access.Token;

class SharedAnswersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Token CALLER = new Token(Role.READER, "reader", "");

    private final ReadLimiter limiter = new ReadLimiter();
    private final SharedAnswers answers = new SharedAnswers(Duration.ofHours(1));
    private final CompletableFuture<Content> held = new CompletableFuture<>();

    @Test
    void readsThatWaitTogetherShareAnAnswerAndAPermit() throws Exception {
        Future<Content> first = ask("a", held::join);
        List<Future<Content>> later = Stream.generate(() -> ask("a", () -> Content.json("later")))
                .limit(3 * ReadLimiter.MAX_READS)
                .toList();
        assertThat(ask("b", () -> Content.json("other"))).succeedsWithin(PATIENCE);

        held.complete(Content.json("first"));

        assertThat(first.get()).isSameAs(held.get());
        Content shared = later.getFirst().get();
        assertThat(shared).isNotSameAs(held.get());
        assertThat(later).allSatisfy(each -> assertThat(each.get()).isSameAs(shared));
        IntStream.range(0, ReadLimiter.MAX_READS).forEach(_ -> limiter.acquire(CALLER));
    }

    @Test
    void allWhoShareAnAnswerHearOfItsFailure() {
        var _ = ask("a", held::join);
        List<Future<Content>> later = Stream.generate(() -> ask("a", () -> {
                    throw new IllegalStateException("deposed");
                }))
                .limit(3)
                .toList();

        held.cancel(false);

        assertThat(later)
                .allSatisfy(each -> assertThat(each)
                        .failsWithin(PATIENCE)
                        .withThrowableOfType(ExecutionException.class)
                        .withMessageContaining("deposed"));
    }

    @Test
    void noAnswerIsOlderThanItsRead() {
        var version = new AtomicInteger();
        List<Future<Content>> readers = Stream.<Future<Content>>generate(() -> start(new FutureTask<>(() -> {
                    for (int read = 0; read < 100; read++) {
                        int written = version.incrementAndGet();
                        Content answer = read("a", () -> Content.json(version.get()));
                        assertThat(Integer.parseInt(new String(answer.bytes(), UTF_8).strip()))
                                .isGreaterThanOrEqualTo(written);
                    }
                    return Content.json("done");
                })))
                .limit(20)
                .toList();

        assertThat(readers).allSatisfy(each -> assertThat(each).succeedsWithin(PATIENCE));
    }

    /** Returns once the read has ended, or waits for an answer. */
    private Future<Content> ask(String question, Bulkhead.Work<Content> compute) {
        var read = new FutureTask<>(() -> read(question, compute));
        Thread thread = Thread.ofPlatform().daemon().start(read);
        while (!read.isDone()
                && Stream.of(thread.getStackTrace())
                        .noneMatch(frame -> frame.getMethodName().equals("join"))) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        return read;
    }

    private Content read(String question, Bulkhead.Work<Content> compute) throws IOException {
        try (ReadLimiter.Permit permit = limiter.acquire(CALLER)) {
            return answers.get(question, permit, compute);
        }
    }

    private static Future<Content> start(FutureTask<Content> reads) {
        Thread.ofPlatform().daemon().start(reads);
        return reads;
    }
}
