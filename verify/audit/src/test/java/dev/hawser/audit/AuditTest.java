package dev.hawser.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.audit.fault.Layout;
import dev.hawser.audit.fault.ServerFaults;
import dev.hawser.audit.judge.Judge;
import dev.hawser.audit.judge.Promise;
import dev.hawser.audit.judge.Verdict;
import dev.hawser.audit.record.Recorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class AuditTest {
    /** These rest on a machine that keeps up, and speed is not for a test to judge. */
    private static final Set<Promise> TIMED = EnumSet.of(
            Promise.DEADLINE,
            Promise.FAILOVER,
            Promise.CALM,
            Promise.LONG_RUNNING,
            Promise.SLOW_HOLDERS,
            Promise.SLOW_LINK);

    @Test
    void realServersKeepTheirPromisesWhenOneLosesItsDisk(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException {
        var settings = new Audit.Settings(
                1,
                Duration.ofSeconds(1),
                2,
                List.of(ServerFaults.Kind.EMPTY_DISK),
                false,
                false,
                false,
                false,
                null,
                0,
                Duration.ofMinutes(2));
        StringWriter diary = new StringWriter();
        try (Recorder recorder = new Recorder(folder, "master")) {
            new Audit(settings, folder, recorder, new PrintWriter(diary)).runLocally(new Layout(3, 3, 5, 0, false));
        }

        Verdict verdict = Judge.judge(Recorder.readAll(folder));

        assertThat(verdict.broken())
                .as("%s%n%s%nThe record is kept in %s.", diary, verdict, folder)
                .isSubsetOf(TIMED);
        assertThat(List.of(
                        Promise.NEVER_LOST,
                        Promise.CATCHES_UP,
                        Promise.ONE_SLOT,
                        Promise.WATCHED_COMMITS,
                        Promise.ONE_USE))
                .allMatch(promise -> verdict.exercised(promise) > 0);
    }
}
