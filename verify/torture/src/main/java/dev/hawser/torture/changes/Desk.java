package dev.hawser.torture.changes;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Operator;
import dev.hawser.rig.Waits;
import dev.hawser.rig.Zones;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** The operator's commands, and the waiting for their effects. What does not come about in time is a violation. */
final class Desk {
    private final Hawser hawser;
    private final Operator operator;
    private final Zones zones;
    private final Duration patience;
    private final Diary diary;
    private boolean watchesZones;

    Desk(Hawser hawser, Zones zones, Duration patience, Diary diary) {
        this.hawser = hawser;
        this.operator = new Operator(hawser);
        this.zones = zones;
        this.patience = patience;
        this.diary = diary;
    }

    /** Says whether replicas must keep to their zones at every moment. If servers fail, they need only end up there. */
    void watchZones(boolean always) {
        watchesZones = always;
    }

    void order(String command, Order order) {
        if (!operator.order(patience, command, Json.write(order))) {
            diary.violation(command + " " + order + " kept failing: " + operator.lastAnswer());
        }
    }

    /** Creates shares, and commits to all of them at once. */
    void useNewShares(List<String> names) {
        keepTrying("a commit to new shares", () -> {
            List<Share> shares = hawser.create(names);
            var outcome = hawser.runAsync(
                            tx -> shares.forEach(share -> share.counter("uses").add(tx, 1)))
                    .join();
            shares.forEach(Share::close);
            if (!(outcome instanceof Outcome.Committed)) {
                throw new HawserException(outcome.toString());
            }
        });
    }

    /** Waits until all is well and in place, and the condition holds. */
    void demandSettled(String what, Predicate<ClusterStatus> condition) {
        demand(
                what,
                status -> status.settled()
                        && Operator.isWholeButForOverload(status)
                        && zones.breaches(status).isEmpty()
                        && condition.test(status));
    }

    void demand(String what, Predicate<ClusterStatus> condition) {
        Predicate<ClusterStatus> checked = status -> {
            if (watchesZones) {
                zones.breaches(status)
                        .forEach(breach -> diary.violation(
                                "no server has failed, but %s, in %d zones".formatted(breach.claim(), breach.zones())));
            }
            return diary.hasViolation() || condition.test(status);
        };
        if (operator.await(patience, checked).isEmpty()) {
            diary.violation("waited %s in vain until %s. Status: %s"
                    .formatted(Diary.seconds(patience), what, operator.lastAnswer()));
        }
    }

    int groups() {
        return operator.await(patience, status -> true).orElseThrow().groups().size() - 1;
    }

    private void keepTrying(String what, Runnable action) {
        var lastFailure = new StringBuilder();
        boolean done = Waits.until(patience, () -> {
            try {
                action.run();
                return true;
            } catch (HawserException failure) {
                lastFailure.replace(0, lastFailure.length(), failure.toString());
                return false;
            }
        });
        if (!done) {
            diary.violation(what + " kept failing: " + lastFailure);
        }
    }
}
