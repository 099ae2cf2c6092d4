package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Load;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToServer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the {@link Planner} for steps, and gives them to the directory. Only the directory's leader does, so that one server's idea of
 * the cluster decides. Its other replicas hear of the load too, so that a new leader can go on at once.
 *
 * <p>A step that is half done when the lead is lost is simply forgotten, since the next plan starts from where things then are. This
 * runs on the control loop.
 */
public final class Placer {
    private static final Logger LOG = LoggerFactory.getLogger(Placer.class);

    /** Each move copies a share, beside the work of both groups. */
    private static final int MAX_MOVING_SHARES = 4;

    /** The next plan would most likely have the same move, which may have filled a heap. */
    private static final long REST_AFTER_CALL_OFF_MICROS = Micros.ofSeconds(3_600);

    private static final int STEPS_REMEMBERED = 10;

    /**
     * What one server can tell an operator.
     *
     * @param operationsPerSecond of each group from the first, or nothing if this server does not hear the load
     * @param steps the last that it has begun, the newest first
     */
    public record Report(List<Long> operationsPerSecond, List<Integer> hotShares, List<PastStep> steps) {}

    /** A step, and how long ago it began. */
    public record PastStep(long ageMicros, String description) {}

    private record Situation(Layout layout, Planner.Health health) {}

    /** A share that has been told to leave a group, after so many moves. */
    private record Ordered(int share, int from, int moves) {
        boolean wasCalledOff(Shares shares) {
            ShareEntry entry = shares.get(share);
            return entry != null && entry.group() == from && entry.moves() == moves + 1;
        }
    }

    private record Begun(long atMicros, Step step) {}

    private final Control control;
    private final Courier courier;
    private final Loop slowLoop;
    private final BalanceSettings settings;
    private final LongSupplier threadCpuMicros;
    private final LoadHistory history;
    private final Deque<Begun> begun = new ArrayDeque<>();
    private final Deque<Command> unsent = new ArrayDeque<>();
    private final List<Ordered> movingShares = new ArrayList<>();
    private @Nullable Situation inOrder;
    private boolean submitting;
    private boolean planning;
    private boolean hasBegunStep;
    private long nextPlanMicros = Long.MIN_VALUE;

    /** Makes a placer that leaves the planning by load to the slow loop. */
    public Placer(
            Control control, Courier courier, Loop slowLoop, BalanceSettings settings, LongSupplier threadCpuMicros) {
        this.threadCpuMicros = threadCpuMicros;
        this.control = control;
        this.courier = courier;
        this.slowLoop = slowLoop;
        this.settings = settings;
        history = new LoadHistory(settings.periodMicros());
    }

    long periodMicros() {
        return settings.periodMicros();
    }

    /** Returns the processor time of the calling thread. */
    long threadCpuMicros() {
        return threadCpuMicros.getAsLong();
    }

    /** Sends the load of a group that this server leads to the directory's replicas. Any loop may call it. */
    void publish(Load load) {
        control.loop().execute(() -> {
            Directory directory = control.copy().latest();
            if (directory != null) {
                for (int server : directory.layout().group(Directory.GROUP).holders()) {
                    courier.send(Mailbox.ofServer(server), new ToServer.Loaded(load));
                }
            }
        });
    }

    public void onLoad(Load load) {
        Set<Integer> hotBefore = history.hotShares();
        history.add(load, nowMicros());
        if (!hotBefore.containsAll(history.hotShares())) {
            nextPlanMicros = Long.MIN_VALUE;
        }
    }

    public Report report() {
        Directory directory = control.copy().latest();
        boolean hears = directory != null
                && directory.layout().group(Directory.GROUP).holders().contains(control.self());
        int groups = directory != null && hears ? directory.layout().groupCount() : 0;
        return new Report(
                IntStream.rangeClosed(1, groups)
                        .mapToObj(group -> history.operationsPerSecond(group, nowMicros()))
                        .toList(),
                hears ? List.copyOf(history.hotShares()) : List.of(),
                begun.stream()
                        .map(past -> new PastStep(nowMicros() - past.atMicros, past.step.description()))
                        .toList());
    }

    /** Takes the next steps. It is called whenever the directory has changed, and now and then. */
    void proceed(boolean isLeading) {
        Directory directory = control.copy().latest();
        if (!isLeading || directory == null) {
            unsent.clear();
            movingShares.clear();
            return;
        }
        if (submitting) {
            return;
        }
        Layout layout = directory.layout();
        Planner.Health health = health(layout);
        if (movingShares.stream().anyMatch(ordered -> ordered.wasCalledOff(directory.shares()))) {
            unsent.removeIf(command -> command instanceof Command.MoveShare);
            nextPlanMicros = nowMicros() + REST_AFTER_CALL_OFF_MICROS;
        }
        movingShares.removeIf(ordered -> !isMoving(directory.shares().get(ordered.share)));
        if (!layout.balancing() && !hasBegunStep) {
            unsent.clear();
        }
        if (!unsent.isEmpty() && !(unsent.element() instanceof Command.MoveShare)) {
            // The second half of a trade comes first, or the planner would take back the first.
            hasBegunStep = true;
            submit(unsent.remove());
            return;
        }
        Optional<Step> needed = neededStep(layout, health);
        if (needed.isPresent()) {
            note(needed.get());
            submit(needed.get().commands().get(0));
        } else if (unsent.peek() instanceof Command.MoveShare move) {
            if (!layout.balancing() || !health.takesShares(layout.group(move.to()))) {
                unsent.clear();
            } else if (movingShares.size() < MAX_MOVING_SHARES) {
                ShareEntry share = directory.shares().get(move.share());
                movingShares.add(new Ordered(move.share(), move.from(), share == null ? 0 : share.moves()));
                submit(unsent.remove());
            }
        } else if (movingShares.isEmpty()) {
            planByLoad(directory, health);
        }
    }

    /** Looking takes time for every pair of a replica and a store, so it is not done again until something has changed. */
    private Optional<Step> neededStep(Layout layout, Planner.Health health) {
        var situation = new Situation(layout, health);
        Optional<Step> step = situation.equals(inOrder) ? Optional.empty() : Planner.next(layout, health);
        inOrder = step.isEmpty() ? situation : null;
        return step;
    }

    private void planByLoad(Directory directory, Planner.Health health) {
        Layout layout = directory.layout();
        if (planning
                || !layout.balancing()
                || nowMicros() < nextPlanMicros
                || !history.areAllKnown(layout.groupCount(), nowMicros())) {
            return;
        }
        planning = true;
        Supplier<Demand> demand = history.demand();
        slowLoop.execute(() -> {
            Optional<Step> step = Planner.next(directory, health, demand.get(), settings);
            control.loop().execute(() -> onPlanned(layout, step));
        });
    }

    private void onPlanned(Layout plannedFor, Optional<Step> step) {
        planning = false;
        Layout layout = Objects.requireNonNull(control.copy().latest()).layout();
        if (step.isPresent() && layout.equals(plannedFor) && !submitting) {
            note(step.get());
            hasBegunStep = false;
            unsent.addAll(step.get().commands());
        } else if (step.isEmpty()) {
            nextPlanMicros = nowMicros() + Demand.THIRD * settings.periodMicros();
        }
    }

    private void submit(Command command) {
        submitting = true;
        control.client().order(Orders.PLANNER, command, Answer.of(directory -> submitting = false, problem -> {
            LOG.info("The directory did not take a step of placement, which will be planned anew: {}", problem);
            submitting = false;
            unsent.clear();
            nextPlanMicros = nowMicros() + settings.periodMicros();
        }));
    }

    private void note(Step step) {
        LOG.info("{}", step.description());
        begun.addFirst(new Begun(nowMicros(), step));
        if (begun.size() > STEPS_REMEMBERED) {
            begun.removeLast();
        }
    }

    private Planner.Health health(Layout layout) {
        Paths paths = control.paths();
        return new Planner.Health(
                those(layout, paths::isSteady),
                those(layout, paths::takesReplicas),
                those(layout, control.slowLeaders()::isSlow),
                those(layout, paths::isRoomy),
                new Rooms(layout, paths).misfits());
    }

    private static Set<Integer> those(Layout layout, IntPredicate test) {
        return layout.servers().stream()
                .map(ServerEntry::id)
                .filter(test::test)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean isMoving(@Nullable ShareEntry share) {
        return share != null && share.isMoving();
    }

    private long nowMicros() {
        return control.loop().nowMicros();
    }
}
