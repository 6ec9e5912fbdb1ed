package shardproof.worker;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.LoggerFactory;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.common.BadInputException;

/**
 * Repeats each finding until a leader has committed it. The task's report cannot stand in for it, because a leader drops
 * the reports of a cancelled run.
 */
final class FindingOutbox {
    private final Api leader;
    private final Queue<Request.Finding> unanswered = new ConcurrentLinkedQueue<>();

    FindingOutbox(Api leader) {
        this.leader = leader;
    }

    void send(Request.Finding finding) {
        try {
            leader.call(finding);
        } catch (RuntimeException e) {
            unanswered.add(finding);
        }
    }

    /** One thread calls this before each poll, so that the worker takes no gate's task while it knows of a bad file. */
    void repeat() {
        while (!unanswered.isEmpty()) {
            try {
                leader.call(unanswered.element());
            } catch (BadInputException e) {
                LoggerFactory.getLogger(FindingOutbox.class).warn("The leader refuses a finding: {}", e.getMessage());
            }
            unanswered.remove();
        }
    }
}
