package shardproof.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Fleet;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;

class CheckWaiterTest {
    private static final Reply.Checked ANSWER = new Reply.Checked(List.of());

    private final CompletableFuture<Reply.Checked> listing = new CompletableFuture<>();

    private final List<String> told = new ArrayList<>();

    @AfterEach
    void endTheListing() {
        listing.complete(ANSWER);
    }

    @Test
    void givesUpOnAClusterWithoutWorkers() {
        assertThatThrownBy(() -> await(_ -> List.of()))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("no worker is connected");
    }

    @Test
    void waitsForALongListingThroughElectionsAndRestartsOfWorkers() {
        Reply.Checked reply = await(look -> {
            if (look >= 40) {
                listing.complete(ANSWER);
            }
            if (look == 15) {
                throw new UnavailableException("no leader");
            }
            return look % 5 == 0 || look >= 40
                    ? List.of(new Reply.WorkerStatus("worker", 1, 1, 0, null, null, null))
                    : List.of();
        });
        assertThat(reply).isSameAs(ANSWER);
        assertThat(told).containsExactly("Gates wait.");
    }

    private Reply.Checked await(IntFunction<List<Reply.WorkerStatus>> workersAtLook) {
        Api api = new Api() {
            private int looks;

            @Override
            public <R> R call(Request<R> request) {
                return request.replyType()
                        .cast(
                                request instanceof Request.Check
                                        ? listing.join()
                                        : new Reply.Deployment(
                                                "id",
                                                "key",
                                                List.of(),
                                                workersAtLook.apply(++looks),
                                                List.of(),
                                                List.of("Gates wait."),
                                                List.of(),
                                                Fleet.QUIET));
            }
        };
        return CheckWaiter.await(api, new Request.Check(null, List.of(), false), Duration.ofMillis(10), told::add);
    }
}
