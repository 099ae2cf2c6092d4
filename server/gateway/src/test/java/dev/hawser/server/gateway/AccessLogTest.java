package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.gateway.access.AccessLog;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.meters.Trace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

class AccessLogTest implements Meters {
    private static final Problem BAD_TOKEN = new Problem(Problem.Code.UNAUTHENTICATED, "no such token");

    private final ManualLoop loop = new ManualLoop();
    private final Queue<SubstituteLoggingEvent> logged = new ArrayDeque<>();
    private final List<Access> counted = new ArrayList<>();
    private final AccessLog log = new AccessLog(
            new EventRecordingLogger(new SubstituteLogger("access", logged, false), logged), this, loop::nowMicros);

    @Test
    void aFloodIsCountedInFullButLoggedInPartAndHidesNoOtherKind() {
        for (int i = 0; i < 10_000; i++) {
            log.onRefused(null, "quay:1", BAD_TOKEN);
        }
        assertThat(counted).hasSize(10_000);
        assertThat(takeLines()).hasSize(61).last().asString().contains("counted but not logged");

        log.onAdminCommand(Identity.UNRESTRICTED, "quay:2", "drain", "{}");
        assertThat(takeLines()).containsExactly("Admin command by 'anonymous' at quay:2: drain {}");

        loop.passMillis(60_000);
        log.onRefused(null, "quay:1", BAD_TOKEN);
        assertThat(takeLines()).containsExactly("Refused a login by somebody at quay:1: no such token");
    }

    @Test
    void whatAStrangerWritesIsOneShortLine() {
        log.onRefused(null, "quay:1", new Problem(Problem.Code.FORBIDDEN, "a\nERROR forged\u2028".repeat(100)));

        assertThat(takeLines()).singleElement().asString().hasSizeLessThan(400).doesNotContain("\n", "\u2028");
    }

    @Test
    void otherProblemsAreNoneOfItsBusiness() {
        log.onRefused(null, "quay:1", new Problem(Problem.Code.OVERLOADED, "too busy"));

        assertThat(counted).isEmpty();
        assertThat(takeLines()).isEmpty();
    }

    private List<String> takeLines() {
        List<String> lines = logged.stream()
                .map(event -> MessageFormatter.basicArrayFormat(event.getMessage(), event.getArgumentArray()))
                .toList();
        logged.clear();
        return lines;
    }

    @Override
    public void time(Timing timing, long micros) {}

    @Override
    public void time(Trace.Stage stage, String label, long micros) {}

    @Override
    public void count(Access access) {
        counted.add(access);
    }
}
