package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What has gone wrong with sessions, for the log and for the messages of refusals. Any thread may read it. */
final class SessionFailures {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final long LOG_GAP_MICROS = Micros.ofSeconds(60);

    private final Map<String, String> byGivenAddress = new ConcurrentSkipListMap<>();
    private volatile Problem latest;
    private long quietUntilMicros = Long.MIN_VALUE;

    SessionFailures(List<String> addresses) {
        latest = new Problem(Problem.Code.UNAVAILABLE, "None of " + addresses + " has answered yet.");
    }

    Problem latest() {
        return latest;
    }

    String byAddress() {
        return byGivenAddress.isEmpty() ? latest.text() : String.join(" ", byGivenAddress.values());
    }

    void onClosed(Problem why) {
        latest = why;
    }

    void onLost(Session lost, boolean addressWasGiven, Problem problem, long nowMicros) {
        latest = problem;
        if (addressWasGiven) {
            byGivenAddress.put(lost.address(), problem.text());
        }
        if (lost.isWelcomed() && nowMicros >= quietUntilMicros) {
            quietUntilMicros = nowMicros + LOG_GAP_MICROS;
            LOG.info("Reconnecting, which is logged at most once a minute. {}", problem.text());
        }
    }
}
