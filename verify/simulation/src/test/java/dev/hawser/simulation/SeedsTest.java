package dev.hawser.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SeedsTest {
    @Test
    void hundredsOfRandomRunsKeepEveryPromise() {
        List<Verdict> verdicts = new ArrayList<>();

        Sweep.run(1, 300, Math.min(8, Runtime.getRuntime().availableProcessors()), verdicts::add);

        assertThat(verdicts)
                .hasSize(300)
                .filteredOn(verdict -> !verdict.passed())
                .isEmpty();
        assertThat(verdicts.stream().mapToLong(Verdict::commits).sum())
                .as("commits")
                .isGreaterThan(30_000);
        assertThat(verdicts.stream().mapToLong(Verdict::faults).sum())
                .as("faults")
                .isGreaterThan(3_000);
    }

    @Test
    void runsWithStaleServersAndOldMessagesKeepEveryPromise() {
        List<Verdict> verdicts = new ArrayList<>();
        Sweep.run(
                Simulation.FIRST_HARSH_SEED,
                60,
                Math.min(8, Runtime.getRuntime().availableProcessors()),
                verdicts::add);

        assertThat(verdicts)
                .hasSize(60)
                .filteredOn(verdict -> !verdict.passed())
                .isEmpty();
    }

    @Test
    void aSeedRunsTheSameEveryTimeWhetherOrNotItIsTraced() {
        for (long seed = 1_001; seed <= 1_010; seed++) {
            List<String> trace = new ArrayList<>();
            List<String> traceAgain = new ArrayList<>();

            Verdict verdict = Simulation.run(seed);

            assertThat(Simulation.replay(seed, trace::add, false)).isEqualTo(verdict);
            assertThat(Simulation.replay(seed, traceAgain::add, false)).isEqualTo(verdict);
            assertThat(traceAgain).isNotEmpty().isEqualTo(trace);
        }
    }

    @Test
    void theCommandReplaysASeedWithItsMessages() {
        var out = new StringWriter();

        int status = new CommandLine(new SimulateCommand())
                .setOut(new PrintWriter(out))
                .execute("--seed", "7", "--messages");

        assertThat(status).isZero();
        assertThat(out.toString()).contains("all faults are healed", "Validate[", "seed 7 passed");
    }
}
