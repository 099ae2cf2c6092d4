package dev.hawser.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.bench.driver.FaultWatch;
import dev.hawser.bench.driver.Step;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Strike;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.launch.ServerProcess;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A fault whose servers and moments follow from the plan and the placement alone. So every part can judge it, whether it
 * strikes its own servers or leaves that to scripts on the servers' machines.
 */
final class ServerFault {
    /** Transactions on healthy shares must be back to their usual times this long after a group is lost. */
    private static final long NOTICING_NANOS = 3 * Timetable.SECOND_NANOS;

    private static final long STATUS_POLL_NANOS = Timetable.SECOND_NANOS / 10;

    private final Plan.Fault fault;
    private final Access access;
    private final List<Integer> victims;
    private final Supplier<Placement> placement;
    private final LocalServers servers;
    private final @Nullable SlowServer slowServer;

    /** Prepares the fault, which must be done before the processes connect. */
    ServerFault(Plan.Fault fault, Supplier<Placement> placement, LocalServers servers, Access access) {
        this.fault = fault;
        this.access = access;
        victims = placement.get().victimsOf(fault);
        this.placement = placement;
        this.servers = servers;
        List<ServerProcess> ownVictims = servers.withIds(victims);
        slowServer = fault == Plan.Fault.SLOW_SERVER && !ownVictims.isEmpty()
                ? new SlowServer(ownVictims.get(0), servers.all())
                : null;
    }

    /** Runs the fault's course. One part is enough to ask the cluster when its groups have leaders again. */
    void cause(Timetable timetable, Drivers drivers, Measurements measurements, Audience audience, boolean asks) {
        Strike strike = Strike.of(fault, timetable);
        measurements.note(Figure.FAULT_START_SECONDS, timetable.secondsAt(strike.fromNanos()));
        measurements.note(Figure.FAULT_END_SECONDS, timetable.secondsAt(strike.untilNanos()));
        Waits.until(strike.askNanos());
        switch (fault) {
            case SLOW_SERVER, LOSE_GROUP, RESTART_ALL ->
                causeOutage(strike, timetable, drivers, measurements, audience, asks);
            case STUTTER_LEADER, STUTTER_SPELL, STUTTER_FOLLOWER, STUTTER_GATEWAY -> {
                List<Long> pids = servers.all().isEmpty()
                        ? List.of()
                        : servers.withIds(placement.get().victimsOf(fault)).stream()
                                .map(ServerProcess::pid)
                                .toList();
                new Faults(timetable, drivers, measurements, audience).stutter(fault, pids);
            }
            case RESTART_SERVERS -> {
                measurements.note(Figure.RECOVERY_FROM_SECONDS, timetable.secondsAt(strike.untilNanos()));
                restartInTurn(strike, audience);
            }
            default -> {
                measurements.note(Figure.RECOVERY_FROM_SECONDS, timetable.secondsAt(strike.fromNanos()));
                loseOne(strike, audience);
            }
        }
    }

    private void restartInTurn(Strike strike, Audience audience) {
        for (ServerProcess server : servers.withIds(victims)) {
            Waits.until(strike.turnNanos(victims.indexOf(server.id()), victims.size()));
            audience.onNews("Restarting " + server);
            server.stop();
            server.start();
            server.awaitReady();
        }
    }

    private void loseOne(Strike strike, Audience audience) {
        if (!servers.all().isEmpty()) {
            ServerProcess victim =
                    servers.withIds(placement.get().victimsOf(fault)).get(0);
            Waits.until(strike.fromNanos());
            audience.onNews((fault.freezesServers() ? "Freezing " : "Killing ") + victim);
            strike(victim);
            Waits.until(strike.untilNanos());
            audience.onNews("Bringing back " + victim);
            restore(victim);
        }
    }

    private void causeOutage(
            Strike strike,
            Timetable timetable,
            Drivers drivers,
            Measurements measurements,
            Audience audience,
            boolean asks) {
        Set<Integer> lostShares =
                fault == Plan.Fault.LOSE_GROUP ? Set.copyOf(placement.get().sharesLostWith(victims)) : Set.of();
        long watchNanos = strike.fromNanos() + (lostShares.isEmpty() ? 0 : NOTICING_NANOS);
        if (fault != Plan.Fault.RESTART_ALL && watchNanos < strike.untilNanos()) {
            drivers.take(Step.watch(new FaultWatch(watchNanos, strike.untilNanos(), lostShares)));
            measurements.note(Figure.WATCHED_SECONDS, (strike.untilNanos() - watchNanos) / 1e9);
        }
        Waits.until(strike.fromNanos());
        audience.onNews(fault + " strikes servers " + victims
                + (lostShares.isEmpty() ? "" : ", and takes " + lostShares.size() + " shares away"));
        AtOnce.map(servers.withIds(victims), server -> {
            strike(server);
            return server;
        });
        Waits.until(strike.untilNanos());
        audience.onNews("Bringing back servers " + victims);
        servers.withIds(victims).forEach(this::restore);
        measurements.note(Figure.RECOVERY_FROM_SECONDS, timetable.secondsAt(strike.untilNanos()));
        AtOnce.run(
                () -> drivers.take(Step.at(Step.Kind.CATCH_UP, strike.untilNanos()), Double.class)
                        .forEach(millis -> measurements.note(Figure.CURRENT_AGAIN_MILLIS, millis)),
                () -> {
                    if (asks && fault != Plan.Fault.SLOW_SERVER) {
                        measurements.note(Figure.RECOVERY_FROM_SECONDS, timetable.secondsAt(awaitLeaders(timetable)));
                    }
                });
    }

    private void strike(ServerProcess server) {
        if (slowServer != null) {
            slowServer.slowDown();
        } else if (fault.freezesServers()) {
            server.freeze();
        } else if (fault == Plan.Fault.EMPTY_FOLLOWER) {
            server.wipe();
        } else {
            server.kill();
        }
    }

    private void restore(ServerProcess server) {
        if (slowServer != null) {
            slowServer.restore();
        } else if (fault.freezesServers()) {
            server.thaw();
        } else {
            server.start();
        }
    }

    /**
     * Returns when the question was asked that first found a leader in every group. A slow answer therefore makes the
     * recovery seem longer, and never shorter.
     */
    private long awaitLeaders(Timetable timetable) {
        // Only an operator is answered by a gateway that can reach no group.
        try (Hawser operator = access.builder().asOperator().connect()) {
            long askedNanos = System.nanoTime();
            while (!everyGroupHasALeader(operator) && timetable.await(System.nanoTime() + STATUS_POLL_NANOS)) {
                askedNanos = System.nanoTime();
            }
            return askedNanos;
        }
    }

    private static boolean everyGroupHasALeader(Hawser operator) {
        try {
            return Json.read(operator.admin("status", "{}"), JsonNode.class)
                    .path("groups")
                    .valueStream()
                    .allMatch(group -> group.path("leader").asInt() != 0);
        } catch (HawserException noAnswer) {
            return false;
        }
    }
}
