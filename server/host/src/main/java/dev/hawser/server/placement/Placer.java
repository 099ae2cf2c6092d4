package dev.hawser.server.placement;

import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.peers.Paths;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the {@link Planner} for steps, and gives them to the directory. Only the directory's leader does, so that one server's idea of
 * the cluster decides.
 *
 * <p>A step that is half done when the lead is lost is simply forgotten, since the next plan starts from where things then are. This
 * runs on the control loop.
 */
public final class Placer {
    private static final Logger LOG = LoggerFactory.getLogger(Placer.class);

    private static final int STEPS_REMEMBERED = 10;

    /** A machine reboots in less time. Until its replicas have moved, its groups are one crash from an outage. */
    private static final int LOST_AFTER_TICKS = 1_800;

    /** A step, and how long ago it began. */
    public record PastStep(long ageMicros, String description) {}

    private record Situation(Layout layout, Planner.Health health) {}

    private record Begun(long atMicros, String description) {}

    private final Control control;
    private final Deque<Begun> begun = new ArrayDeque<>();
    private final StoreChoice choice;
    private final Map<Integer, Long> awayTicksByServer = new TreeMap<>();
    private @Nullable Situation inOrder;
    private boolean submitting;

    public Placer(Control control, RoundTrips roundTrips) {
        this.control = control;
        choice = new StoreChoice(control.paths(), roundTrips, control.slowLeaders());
    }

    /** Keeps track of how long stores have been away, and leaders slow. */
    public void tick(boolean isLeading) {
        Directory directory = control.copy().latest();
        if (directory == null) {
            return;
        }
        for (ServerEntry server : directory.layout().servers()) {
            int id = server.id();
            if (control.paths().liveness().takesReplicas(id) || control.paths().hasWayRoundTo(id)) {
                awayTicksByServer.remove(id);
            } else {
                awayTicksByServer.merge(id, 1L, Long::sum);
            }
        }
        if (isLeading) {
            choice.tick(directory.layout(), health(directory.layout()));
        }
    }

    /** Returns the last steps that this server has begun, the newest first. */
    public List<PastStep> steps() {
        return begun.stream()
                .map(past -> new PastStep(nowMicros() - past.atMicros, past.description))
                .toList();
    }

    /** Takes the next step. It is called whenever the directory has changed, and now and then. */
    void proceed(boolean isLeading) {
        Directory directory = control.copy().latest();
        if (isLeading && directory != null && !submitting) {
            Layout layout = directory.layout();
            Planner.Health health = health(layout);
            neededStep(layout, health).or(() -> choice.next(layout, health)).ifPresent(step -> {
                note(step.description());
                submit(step.command());
            });
        }
    }

    /** Looking takes time for every pair of a replica and a store, so it is not done again until something has changed. */
    private Optional<Step> neededStep(Layout layout, Planner.Health health) {
        var situation = new Situation(layout, health);
        Optional<Step> step = situation.equals(inOrder) ? Optional.empty() : Planner.next(layout, health);
        inOrder = step.isEmpty() ? situation : null;
        return step;
    }

    private void submit(Command command) {
        submitting = true;
        control.client().order(Orders.PLANNER, command, Answer.of(directory -> submitting = false, problem -> {
            LOG.info("The directory did not take a step of placement, which will be planned anew: {}", problem);
            submitting = false;
        }));
    }

    /** Logs a decision about placement, and lists it among the {@link #steps}. */
    public void note(String description) {
        LOG.info("{}", description);
        begun.addFirst(new Begun(nowMicros(), description));
        if (begun.size() > STEPS_REMEMBERED) {
            begun.removeLast();
        }
    }

    private Planner.Health health(Layout layout) {
        Paths paths = control.paths();
        return new Planner.Health(
                those(layout, paths.liveness()::isSteady),
                those(layout, paths.liveness()::takesReplicas),
                those(layout, this::isLost),
                those(layout, control.slowLeaders()::isSlow),
                new Rooms(layout, paths).misfits());
    }

    private boolean isLost(int store) {
        return awayTicksByServer.getOrDefault(store, 0L) >= LOST_AFTER_TICKS;
    }

    private static Set<Integer> those(Layout layout, IntPredicate test) {
        return layout.servers().stream()
                .map(ServerEntry::id)
                .filter(test::test)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private long nowMicros() {
        return control.loop().nowMicros();
    }
}
