package shardproof.worker;

import java.util.List;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.task.Report;
import shardproof.task.Result;

/** Hands in reports so that one which the leader will never take, as for its size, holds up neither its job nor the others. */
final class Reports {
    private Reports() {}

    static void handIn(Api api, String worker, List<Report> reports) {
        try {
            api.call(new Request.Finish(worker, List.copyOf(reports)));
        } catch (BadInputException refused) {
            if (reports.size() > 1) {
                reports.forEach(report -> handIn(api, worker, List.of(report)));
                return;
            }
            // If it is the worker that is turned away, this fails too, and the report is kept.
            Report report = reports.getFirst();
            Result crashed = new Result.Crashed("its result cannot be handed in: " + refused.getMessage(), null);
            api.call(new Request.Finish(
                    worker, List.of(new Report(report.id(), report.job(), report.revision(), crashed, 0, 0, 0))));
        }
    }
}
