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
    private final List<ServerProcess> ownVictims;
    private final @Nullable SlowServer slowServer;

    /** Prepares the fault, which must be done before the processes connect. */
    ServerFault(Plan.Fault fault, Supplier<Placement> placement, LocalServers servers, Access access) {
        this.fault = fault;
        this.access = access;
        victims = placement.get().victimsOf(fault);
        this.placement = placement;
        ownVictims = servers.withIds(victims);
        slowServer = fault == Plan.Fault.SLOW_SERVER && !ownVictims.isEmpty()
                ? new SlowServer(ownVictims.get(0), servers.all())
                : null;
    }

    /** Runs the fault's course. One part is enough to ask the cluster when its groups have leaders again. */
    void cause(Timetable timetable, Drivers drivers, Measurements measurements, Audience audience, boolean asks) {
        Strike strike = Strike.of(fault, timetable);
        // The cluster moves shares for their load, so it is asked as late as is safe.
        Waits.until(strike.fromNanos() - 2 * Timetable.SECOND_NANOS);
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
        strike();
        Waits.until(strike.untilNanos());
        audience.onNews("Bringing back servers " + victims);
        restore();

        double endSeconds = timetable.secondsAt(strike.untilNanos());
        measurements.note(Figure.FAULT_START_SECONDS, timetable.secondsAt(strike.fromNanos()));
        measurements.note(Figure.FAULT_END_SECONDS, endSeconds);
        measurements.note(Figure.RECOVERY_FROM_SECONDS, endSeconds);
        AtOnce.run(
                () -> drivers.take(Step.at(Step.Kind.CATCH_UP, strike.untilNanos()), Double.class)
                        .forEach(millis -> measurements.note(Figure.CURRENT_AGAIN_MILLIS, millis)),
                () -> {
                    if (asks && fault != Plan.Fault.SLOW_SERVER) {
                        measurements.note(Figure.RECOVERY_FROM_SECONDS, timetable.secondsAt(awaitLeaders(timetable)));
                    }
                });
    }

    private void strike() {
        if (slowServer != null) {
            slowServer.slowDown();
        } else {
            AtOnce.map(ownVictims, server -> {
                if (fault == Plan.Fault.LOSE_GROUP) {
                    server.freeze();
                } else {
                    server.kill();
                }
                return server;
            });
        }
    }

    private void restore() {
        if (slowServer != null) {
            slowServer.restore();
        } else {
            ownVictims.forEach(fault == Plan.Fault.LOSE_GROUP ? ServerProcess::thaw : ServerProcess::start);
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
