package dev.hawser.server.host.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RunsTest {
    private static final int SERVER = 3;
    private static final long OLD_RUN = 11;
    private static final long NEW_RUN = 12;

    private long directoryVersion = 5;

    @Test
    void aVerdictIsOfTheDirectoryByWhichItsQuestionWasAddressed() {
        var answer = new CompletableFuture<Long>();
        var runs = new Runs(server -> answer, () -> directoryVersion);
        runs.answered(SERVER, OLD_RUN);
        var first = runs.claim(SERVER, NEW_RUN, true);

        directoryVersion = 6;
        var second = runs.claim(SERVER, NEW_RUN, true);
        answer.complete(OLD_RUN);

        assertThat(first).isCompletedWithValue(new Runs.Judgement(Runs.Verdict.TWIN, 5));
        assertThat(second).isCompletedWithValue(new Runs.Judgement(Runs.Verdict.TWIN, 5));
    }
}
