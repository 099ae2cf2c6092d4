package dev.hawser.rig;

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
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/** Gives a cluster orders and reads its status, as an operator would. For one thread. */
public final class Operator {
    private static final String OVERLOAD = "overload:";

    private final BinaryOperator<String> admin;
    private final Duration pause;
    private String lastAnswer = "none";

    public Operator(Hawser hawser) {
        this(hawser::admin, Waits.POLL);
    }

    /**
     * @param admin does what {@link Hawser#admin} does
     * @param pause how long to wait before asking again
     */
    public Operator(BinaryOperator<String> admin, Duration pause) {
        this.admin = admin;
        this.pause = pause;
    }

    /** Tells whether every group has a majority of replicas that have caught up. */
    public static boolean hasMajorities(ClusterStatus status) {
        return status.groups().stream()
                .allMatch(group -> caughtUp(group) > group.wanted().size() / 2);
    }

    /** Tells whether the status names no problem and every replica has caught up. */
    public static boolean isWhole(ClusterStatus status) {
        return isWholeButForOverload(status) && !isOverloaded(status);
    }

    /** Tells whether a group needs the vote of a replica that has lost data. */
    public static boolean staysStopped(ClusterStatus status) {
        return status.problems().stream().anyMatch(problem -> problem.contains("stays stopped"));
    }

    public static boolean isOverloaded(ClusterStatus status) {
        return status.problems().stream().anyMatch(problem -> problem.startsWith(OVERLOAD));
    }

    /** Tells whether every server is up and every replica has caught up, so that another disk may be lost. */
    public static boolean isWholeButForOverload(ClusterStatus status) {
        return status.problems().stream().allMatch(problem -> problem.startsWith(OVERLOAD))
                && status.groups().stream()
                        .allMatch(group -> caughtUp(group) == group.replicas().size());
    }

    /** Returns the first status that meets the condition, or nothing if none does within the limit. */
    public Optional<ClusterStatus> await(Duration limit, Predicate<ClusterStatus> condition) {
        List<ClusterStatus> found = new ArrayList<>();
        Waits.until(limit, pause, () -> ask().filter(condition).map(found::add).isPresent());
        return found.stream().findFirst();
    }

    /** Returns the last answer as JSON, or why there was none, for a report of what went wrong. */
    public String lastAnswer() {
        return lastAnswer;
    }

    /** Returns the status, unless no gateway gives one. */
    public Optional<ClusterStatus> ask() {
        return send("status", "{}") ? Optional.of(Json.read(lastAnswer, ClusterStatus.class)) : Optional.empty();
    }

    /** Repeats a command until it is accepted, and returns whether that was within the limit. */
    public boolean order(Duration limit, String command, String arguments) {
        return Waits.until(limit, pause, () -> send(command, arguments));
    }

    private boolean send(String command, String arguments) {
        try {
            lastAnswer = admin.apply(command, arguments);
            return true;
        } catch (HawserException noAnswer) {
            lastAnswer = noAnswer.toString();
            return false;
        }
    }

    private static long caughtUp(GroupStatus group) {
        return group.replicas().stream()
                .filter(replica -> replica.role() == Role.LEADER || replica.role() == Role.FOLLOWER)
                .count();
    }
}
