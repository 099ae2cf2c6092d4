package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Gives orders in a story, and looks at what becomes of them. */
record Operator(Scenario story, SimulatedClient client) {
    Operator(Scenario story) {
        this(story, story.connect());
    }

    CompletableFuture<String> send(String command, Order order) {
        return client.hawser().adminAsync(command, Json.write(order));
    }

    String order(String command, Order order) {
        return story.await(send(command, order));
    }

    ClusterStatus status() {
        return Json.read(story.await(client.hawser().adminAsync("status", "{}")), ClusterStatus.class);
    }

    ClusterStatus awaitStatus(Predicate<ClusterStatus> wanted) {
        for (int looks = 0; ; looks++) {
            ClusterStatus status = status();
            if (wanted.test(status)) {
                return status;
            }
            if (looks == 3_000) {
                throw new IllegalStateException("The story does not get on: " + status);
            }
            story.passMillis(50);
        }
    }

    /** Commits 2 KB for each key, so that a copy of the share takes a while. */
    void fill(String share, int keys) {
        SharedMap<Integer, String> items = client.share(share).map("items", Integer.class, String.class);
        for (int next = 0; next < keys; next++) {
            int key = next;
            assertThat(story.await(client.hawser().runAsync(tx -> items.put(tx, key, "x".repeat(2_000)))))
                    .isInstanceOf(Outcome.Committed.class);
        }
    }

    Optional<ReplicaStatus> replica(SimulatedServer server, int group) {
        return story.await(server.report()).replicas().stream()
                .filter(replica -> replica.group() == group)
                .map(ReplicaReport::status)
                .findAny();
    }
}
