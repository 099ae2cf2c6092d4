package dev.hawser.launch;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Crowds repeat the {@link LargestRequests} of many kinds side by side, against one server with both roles and a small heap. It must not
 * exit, and small commits must pass beside them.
 */
@Timeout(300)
class AllRequestsAtOnceTest {
    private static final Duration CROWDED_FOR = Duration.ofSeconds(20);

    @ParameterizedTest
    @CsvSource({".*, 1", "Submit.*|Hello.*|Narrow.*|AskTurn.*, 6"})
    void aSmallHeapHoldsThem(String kinds, int callersOfEach, @TempDir Path folder) throws Exception {
        try (var crowded = new CrowdedCluster(folder, ClusterPlan.servers(1))) {
            long endNanos = System.nanoTime() + CROWDED_FOR.toNanos();
            List<Future<?>> callers = new ArrayList<>();
            for (Callable<Set<Object>> call : callsOf(kinds, callersOfEach, crowded)) {
                callers.add(crowded.threads.submit(() -> {
                    while (System.nanoTime() < endNanos) {
                        call.call();
                    }
                    return null;
                }));
            }

            try {
                for (Future<?> caller : callers) {
                    crowded.commitALittle();
                    caller.get();
                }
                crowded.commitALittle();
            } finally {
                crowded.assertAllRun();
            }
        }
    }

    private static List<Callable<Set<Object>>> callsOf(String kinds, int callersOfEach, CrowdedCluster crowded) {
        List<Callable<Set<Object>>> calls = new ArrayList<>();
        for (int caller = 0; caller < callersOfEach; caller++) {
            RawLink.Dialer dialer = caller % 3 == 2 ? RawLink.Web::new : RawLink.Tcp::new;
            LargestRequests.onTheWire().stream()
                    .filter(row -> row.toString().matches(kinds))
                    .forEach(row -> calls.add(() -> crowded.ask(row, dialer)));
            LargestRequests.overHttp().stream()
                    .filter(row -> row.toString().matches(kinds))
                    .forEach(row -> calls.add(() -> crowded.ask(row)));
        }
        return calls;
    }
}
