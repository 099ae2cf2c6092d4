package dev.hawser.cli.saved;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import java.time.Duration;
import java.util.function.Predicate;

/** Connects to a saved cluster. A client keeps to the given addresses, as the directory may still list those of its first life. */
record Clients(LocalCluster cluster) {
    /** Returns a client of the identity that has made all the saved ids. */
    Hawser planner() {
        return as("planner", "write:*").connect();
    }

    Hawser operator() {
        return as("operator", TrialSecurity.ADMIN).asOperator().connect();
    }

    HawserBuilder as(String subject, String... grants) {
        Duration patience = Duration.ofMinutes(1);
        HawserBuilder builder = Hawser.builder(cluster.addresses())
                .onlyGivenAddresses()
                .connectTimeout(patience)
                .deadline(patience);
        cluster.folder().security().ifPresent(security -> {
            String token = security.token(subject, Duration.ofHours(1), grants);
            builder.trust(security.authority()).token(() -> token);
        });
        return builder;
    }

    ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) throws InterruptedException {
        try (Hawser operator = operator()) {
            while (true) {
                ClusterStatus status = Json.read(operator.admin("status", "{}"), ClusterStatus.class);
                if (condition.test(status)) {
                    return status;
                }
                Thread.sleep(50);
            }
        }
    }

    /** Returns once only the directory and one data group are left. */
    void merge() throws InterruptedException {
        try (Hawser operator = operator()) {
            operator.admin("merge", "{}");
        }
        awaitStatus(status -> status.groups().size() == 2);
    }

    void awaitAllWell() throws InterruptedException {
        awaitStatus(status -> status.settled() && status.problems().isEmpty());
    }
}
