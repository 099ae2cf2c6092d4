package dev.hawser.audit.fault;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.rig.Fleet;
import dev.hawser.rig.Operator;
import dev.hawser.rig.Waits;
import dev.hawser.rig.Zones;
import dev.hawser.server.admin.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Gives the cluster orders, and records whether what should follow does so within the patience. */
final class Desk {
    private static final Duration PAUSE = Duration.ofMillis(300);

    private final Endpoint endpoint;
    private final Operator operator = new Operator(this::admin, PAUSE);
    private final Zones zones;
    private final Evidence evidence;
    private final Duration patience;

    Desk(Endpoint endpoint, Zones zones, Evidence evidence, Duration patience) {
        this.endpoint = endpoint;
        this.zones = zones;
        this.evidence = evidence;
        this.patience = patience;
    }

    Duration patience() {
        return patience;
    }

    void order(String command, String arguments) {
        record(command + " " + arguments, operator.order(patience, command, arguments));
        long orderedNanos = System.nanoTime();
        while (System.nanoTime() - orderedNanos < Duration.ofSeconds(2).toNanos()) {
            inspect();
            Waits.sleep(PAUSE);
        }
        expect(
                "settling after " + command,
                () -> inspect().filter(ClusterStatus::settled).isPresent());
    }

    void mendLostDisks(Fleet fleet) {
        fleet.mendLostDisks(operator, patience);
    }

    boolean expect(String what, BooleanSupplier isDone) {
        return record(what, Waits.until(patience, PAUSE, isDone));
    }

    /** Returns the status, if one came, and records where it puts the replicas. */
    Optional<ClusterStatus> inspect() {
        Optional<ClusterStatus> status = operator.ask();
        if (status.isPresent()) {
            StatusFields.missingFrom(operator.lastAnswer())
                    .forEach(field -> evidence.add(
                            new Event.Probed(Topic.OPERATIONS, "the status's field " + field, "there", "missing")));
        }
        for (Zones.Placement placement : status.map(zones::placements).orElse(List.of())) {
            long found = Math.min(placement.zones(), zones.due());
            evidence.add(new Event.Probed(Topic.ZONES, placement.claim(), zones.due() + " zones", found + " zones"));
        }
        return status;
    }

    private boolean record(String what, boolean done) {
        evidence.add(new Event.Probed(Topic.OPERATIONS, what, "done", done ? "done" : "not done in " + patience));
        return done;
    }

    /** Connects anew for each command, as the command line does. */
    private String admin(String command, String arguments) {
        try (Hawser hawser = endpoint.builder().asOperator().connect()) {
            return hawser.admin(command, arguments);
        } catch (HawserException e) {
            evidence.say(command + " failed: " + e.getMessage());
            throw e;
        }
    }
}
