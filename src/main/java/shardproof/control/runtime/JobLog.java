package shardproof.control.runtime;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.api.Event;
import shardproof.job.Job;
import shardproof.ledger.Ledger;
import shardproof.reconcile.Verdict;

/** The leader's log of what its jobs do, one line for each phase, void and release. No line holds a secret. */
public final class JobLog {
    private static final Logger LOG = LoggerFactory.getLogger(JobLog.class);
    private static final int MAX_TEXT_LENGTH = 300;

    private JobLog() {}

    public static void phase(Job job, String what) {
        LOG.info("Job {}: {}", job.name(), oneLine(what));
    }

    public static void event(String job, Event event) {
        if (event.what().equals(Verdict.VOID.name())) {
            LOG.info("Job {}: shard {} is void: {}", job, event.shard(), oneLine(String.valueOf(event.cause())));
        } else if (event.what().equals(Ledger.RELEASED)) {
            LOG.info("Job {}: shard {} is released by {}, on {}", job, event.shard(), event.by(), event.manifest());
        }
    }

    /** A file's name may hold a line break. */
    private static String oneLine(String text) {
        return CharMatcher.javaIsoControl().replaceFrom(Ascii.truncate(text, MAX_TEXT_LENGTH, "..."), '?');
    }
}
