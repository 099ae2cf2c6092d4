package dev.hawser.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.Hawser;
import dev.hawser.bench.plan.Waits;
import dev.hawser.launch.ServerProcess;
import java.time.Duration;
import java.util.List;

/** The servers that a run has started for itself, of which there are none if it was given a cluster. */
record LocalServers(List<ServerProcess> all, Hawser hawser) {
    private static final Duration SETTLE_LIMIT = Duration.ofSeconds(20);

    Duration cpuTime() {
        return all.stream().map(ServerProcess::cpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    /** Counting pauses a server. All are counted at once, so that none takes over the others' groups meanwhile. */
    long liveBytes() {
        return AtOnce.map(all, ServerProcess::liveHeapBytes).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Gives the cluster time to spread its leaders again, after loading and counting have disturbed it. */
    void awaitSettled() {
        Waits.until(() -> status().path("settled").asBoolean(), SETTLE_LIMIT);
    }

    /** Returns those of these servers that are the run's own. */
    List<ServerProcess> withIds(List<Integer> ids) {
        return all.stream().filter(server -> ids.contains(server.id())).toList();
    }

    private JsonNode status() {
        return Placement.ask(hawser, "status", "{}");
    }
}
