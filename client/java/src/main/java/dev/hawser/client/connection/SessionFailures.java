package dev.hawser.client.connection;

import dev.hawser.ConnectionState;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What has gone wrong with sessions, for the log and for the messages of refusals. It belongs to the connection's loop. */
final class SessionFailures {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final long LOG_GAP_MICROS = Micros.ofSeconds(60);

    /** How each gateway last failed, since the last welcome. */
    private final Map<String, String> byAddress = new TreeMap<>();

    private volatile Problem trouble;
    private long quietUntilMicros = Long.MIN_VALUE;
    private boolean isOutageLogged;

    SessionFailures(List<String> addresses) {
        trouble = new Problem(Problem.Code.UNAVAILABLE, "None of " + addresses + " has answered yet.");
    }

    /**
     * Returns the latest failure's code, with the words of every gateway that was tried. The latest alone is often of a server that is
     * down, and would hide what a running one has said. Any thread may call it.
     */
    Problem trouble() {
        return trouble;
    }

    void onClosed(Problem why) {
        trouble = why;
    }

    void onWelcomed() {
        byAddress.clear();
    }

    void onLost(Session lost, Problem problem, long nowMicros) {
        byAddress.put(lost.address(), problem.text().endsWith(".") ? problem.text() : problem.text() + ".");
        trouble = new Problem(problem.code(), String.join(" ", byAddress.values()));
        if (lost.isWelcomed() && nowMicros >= quietUntilMicros) {
            quietUntilMicros = nowMicros + LOG_GAP_MICROS;
            LOG.info("Reconnecting, which is logged at most once a minute. {}", problem.text());
        }
    }

    /** Logs the start and the end of each outage. It takes seconds of silence to start one, so this needs no limit. */
    void onState(ConnectionState state) {
        if (state == ConnectionState.DISCONNECTED) {
            LOG.warn("Disconnected from the cluster. Reads go on, and transactions are refused. {}", trouble.text());
        } else if (isOutageLogged && state != ConnectionState.CLOSED) {
            LOG.info("Connected to the cluster again.");
        }
        isOutageLogged = state == ConnectionState.DISCONNECTED;
    }
}
