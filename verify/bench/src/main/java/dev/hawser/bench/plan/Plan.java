package dev.hawser.bench.plan;

import dev.hawser.bench.workload.Job;
import dev.hawser.bench.workload.Moves;
import dev.hawser.bench.workload.Schedule;
import dev.hawser.bench.workload.Storm;
import dev.hawser.bench.workload.Workload;
import dev.hawser.bench.workload.peak.Peak;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What all parts of a run must agree on.
 *
 * @param run names the run, and tells it from others on the same cluster
 * @param writers how many processes write the hot objects, or for {@code moves} each one's transactions in flight
 * @param rate multiplies every open-loop rate
 * @param afterSeconds how long the load goes on after the measured time, for faults that are caused from outside
 * @param clients how many processes {@code moves} has
 * @param computed whether the leader computes the changes of {@code storm}
 * @param ports how many whole ports {@code peak} has
 */
public record Plan(
        String run,
        Kind kind,
        double scale,
        int writers,
        double rate,
        int warmupSeconds,
        int durationSeconds,
        @Nullable Fault fault,
        int parts,
        int afterSeconds,
        int clients,
        boolean computed,
        int ports) {
    private static final int ONE_PAUSED_CONSOLE_IN = 20;

    /** Results that earlier releases saved have no ports. */
    public Plan {
        ports = Math.max(1, ports);
    }

    /** Makes the plan of a run whose load ends with the measured time. */
    public Plan(
            String run,
            Kind kind,
            double scale,
            int writers,
            double rate,
            int warmupSeconds,
            int durationSeconds,
            @Nullable Fault fault,
            int parts) {
        this(run, kind, scale, writers, rate, warmupSeconds, durationSeconds, fault, parts, 0, 1, false, 1);
    }

    /** The reference workloads. */
    public enum Kind {
        PEAK,
        MOVES,
        STORM,
        SCHEDULE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The events that can be added to a run. */
    public enum Fault {
        FREEZE_SERVER,
        KILL_SERVER,
        FREEZE_FOLLOWER,
        EMPTY_FOLLOWER,
        FREEZE_GATEWAY,
        RESTART_SERVERS,
        PAUSE_CONSOLES,
        RECONNECT,
        OVERLOAD,
        SLOW_SERVER,
        STUTTER_LEADER,
        STUTTER_FOLLOWER,
        STUTTER_GATEWAY,
        STUTTER_CLIENTS,
        STUTTER_SPELL,
        LOSE_GROUP,
        RESTART_ALL,
        MOVE_HOT_SHARE,
        ADD_STORES;

        /** Those that strike servers do so with the help of {@code hawser bench follow} on the servers' machines. */
        public boolean strikesServers() {
            return this == SLOW_SERVER || stuttersServer() || freezesServers() || endsServers();
        }

        public boolean stuttersServer() {
            return this == STUTTER_LEADER
                    || this == STUTTER_SPELL
                    || this == STUTTER_FOLLOWER
                    || this == STUTTER_GATEWAY;
        }

        public Stutter stutter() {
            return new Stutter(
                    switch (this) {
                        case STUTTER_SPELL -> 0.75;
                        case STUTTER_LEADER -> 0.5;
                        case STUTTER_FOLLOWER, STUTTER_GATEWAY -> 0.4;
                        case STUTTER_CLIENTS -> 0.2;
                        default -> throw new IllegalStateException(this + " does not stutter");
                    });
        }

        public boolean freezesServers() {
            return this == FREEZE_SERVER || this == FREEZE_FOLLOWER || this == FREEZE_GATEWAY || this == LOSE_GROUP;
        }

        public boolean endsServers() {
            return this == KILL_SERVER || this == EMPTY_FOLLOWER || this == RESTART_SERVERS || this == RESTART_ALL;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** Returns the plan of a run that was ended early. */
    public Plan lasting(int seconds) {
        return new Plan(
                run,
                kind,
                scale,
                writers,
                rate,
                warmupSeconds,
                seconds,
                fault,
                parts,
                afterSeconds,
                clients,
                computed,
                ports);
    }

    public Plan followedBy(int seconds) {
        return new Plan(
                run,
                kind,
                scale,
                writers,
                rate,
                warmupSeconds,
                durationSeconds,
                fault,
                parts,
                seconds,
                clients,
                computed,
                ports);
    }

    public Plan inParts(int count) {
        return new Plan(
                run,
                kind,
                scale,
                writers,
                rate,
                warmupSeconds,
                durationSeconds,
                fault,
                count,
                afterSeconds,
                clients,
                computed,
                ports);
    }

    public Plan withClients(int count) {
        return new Plan(
                run,
                kind,
                scale,
                writers,
                rate,
                warmupSeconds,
                durationSeconds,
                fault,
                parts,
                afterSeconds,
                count,
                computed,
                ports);
    }

    public Plan withComputed(boolean isComputed) {
        return new Plan(
                run,
                kind,
                scale,
                writers,
                rate,
                warmupSeconds,
                durationSeconds,
                fault,
                parts,
                afterSeconds,
                clients,
                isComputed,
                ports);
    }

    public Plan withPorts(int count) {
        return new Plan(
                run,
                kind,
                scale,
                writers,
                rate,
                warmupSeconds,
                durationSeconds,
                fault,
                parts,
                afterSeconds,
                clients,
                computed,
                count);
    }

    public Workload workload() {
        return switch (kind) {
            case PEAK -> new Peak(scale, writers, ports);
            case MOVES -> new Moves(scale, clients, writers);
            case STORM -> new Storm(run, writers, computed);
            case SCHEDULE -> new Schedule(run, writers);
        };
    }

    /**
     * Returns the name under which a job counts in the timeline. Each class that works on the hot share has its own,
     * since a hot key can be behind for reasons of its own and would hide how the rest fares.
     */
    public Function<Job, String> traffic() {
        Workload workload = workload();
        return job -> workload.isHot(job.share()) ? job.kind() : "ordinary";
    }

    /** Returns the processes that one part runs. They are consecutive, as neighbours watch each other's commits. */
    public List<Integer> processesOf(int part) {
        long all = workload().processes();
        return IntStream.range((int) (all * part / parts), (int) (all * (part + 1) / parts))
                .boxed()
                .toList();
    }

    /** Returns the consoles that this run's fault stops. */
    public Set<Integer> pausedProcesses() {
        if (fault != Fault.PAUSE_CONSOLES) {
            return Set.of();
        }
        Workload workload = workload();
        int[] consoles = IntStream.range(0, workload.processes())
                .filter(workload::isConsole)
                .toArray();
        return IntStream.iterate(0, i -> i < consoles.length, i -> i + ONE_PAUSED_CONSOLE_IN)
                .mapToObj(i -> consoles[i])
                .collect(Collectors.toSet());
    }
}
