package shardproof.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.task.Report;
import shardproof.task.Result;

class ReportsTest {
    private final List<Report> taken = new ArrayList<>();

    @Test
    void reportsThatAreTooLargeTogetherGoOneByOne() {
        List<Report> reports = List.of(report("a", 100), report("b", 100));

        Reports.handIn(leaderWithLimit(2000), "worker", reports);

        assertThat(taken).isEqualTo(reports);
    }

    @Test
    void aReportThatIsTooLargeAloneEndsItsTaskWithTheCause() {
        Reports.handIn(leaderWithLimit(2000), "worker", List.of(report("large", 1000), report("small", 1)));

        assertThat(taken)
                .satisfiesExactly(
                        large -> assertThat(((Result.Crashed) large.result()).cause())
                                .contains("too many bytes"),
                        small -> assertThat(small).isEqualTo(report("small", 1)));
    }

    @Test
    void aWorkerThatIsTurnedAwayHearsIt() {
        assertThatThrownBy(() -> Reports.handIn(leaderWithLimit(0), "worker", List.of(report("a", 1))))
                .isInstanceOf(BadInputException.class);
    }

    private Api leaderWithLimit(int bytes) {
        return new Api() {
            @Override
            public <R> R call(Request<R> request) {
                if (Json.bytes(request).length > bytes) {
                    throw new BadInputException("too many bytes");
                }
                taken.addAll(((Request.Finish) request).reports());
                return request.replyType().cast(new Reply.Done());
            }
        };
    }

    private static Report report(String id, int names) {
        return new Report(id, "job", "revision", new Result.Named(Collections.nCopies(names, "ten letters")), 0, 0, 0);
    }
}
