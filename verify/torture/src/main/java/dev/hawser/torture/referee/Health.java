package dev.hawser.torture.referee;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.Role;
import dev.hawser.server.admin.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads the cluster's status, as an operator would. */
public final class Health {
    private final Hawser hawser;
    private String lastAnswer = "none";

    public Health(Hawser hawser) {
        this.hawser = hawser;
    }

    /** Tells whether every group has a majority of replicas that have caught up. */
    public static boolean hasMajorities(ClusterStatus status) {
        return status.groups().stream()
                .allMatch(group -> caughtUp(group) > group.wanted().size() / 2);
    }

    /** Tells whether every server is up and every replica has caught up, so that another disk may be lost. */
    public static boolean isWhole(ClusterStatus status) {
        return status.problems().isEmpty()
                && status.groups().stream()
                        .allMatch(group -> caughtUp(group) == group.replicas().size());
    }

    /** Returns the first status that meets the condition, or nothing if none does within the limit. */
    public Optional<ClusterStatus> await(Duration limit, Predicate<ClusterStatus> condition) {
        List<ClusterStatus> found = new ArrayList<>();
        Waits.until(limit, () -> ask().filter(condition).map(found::add).isPresent());
        return found.stream().findFirst();
    }

    /** Returns the last status as JSON, or why there was none, for a report of what went wrong. */
    public String lastAnswer() {
        return lastAnswer;
    }

    /** Returns the status, unless no gateway gives one. */
    public Optional<ClusterStatus> ask() {
        try {
            lastAnswer = hawser.admin("status", "{}");
            return Optional.of(Json.read(lastAnswer, ClusterStatus.class));
        } catch (HawserException noAnswer) {
            lastAnswer = noAnswer.toString();
            return Optional.empty();
        }
    }

    private static long caughtUp(GroupStatus group) {
        return group.replicas().stream()
                .filter(replica -> replica.role() == Role.LEADER || replica.role() == Role.FOLLOWER)
                .count();
    }
}
