package dev.hawser.server.placement;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.log.Position;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.DirectoryState;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.Load;
import dev.hawser.server.store.leader.LoadMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The real meters, history, planner and directory, with no servers in between. One step is taken in each period, and takes no time.
 * Shares are known by their numbers from 0, and their names are in that order.
 */
final class ModelCluster {
    private static final BalanceSettings SETTINGS = BalanceSettings.DEFAULT;

    /** Far fewer than a real cluster has in a period, so the reports are noisier here. */
    private static final int ATTEMPTS_PER_PERIOD = 24_000;

    /** One attempt: the shares that it uses, and how many reads and writes it has in each. */
    record Use(List<Integer> shares, int items) {}

    final List<String> steps = new ArrayList<>();
    final Set<Integer> hotShares = new TreeSet<>();
    final Set<Integer> shortOfMemory = new TreeSet<>();
    int attemptsPerSecond = 60_000;
    int sharesMoved;

    /** What takes all of a leader's thread. */
    int operationsPerThread = 1_000_000;

    /** In each period, each share's traffic is up to this fraction more or less than usual. */
    double wavering;

    private final Random random = new Random(1);
    private final LoadHistory history = new LoadHistory(SETTINGS.periodMicros());
    private final int[] ids;
    private int[] groups = {};
    private DirectoryState state;
    private Function<Random, Use> workload;
    private long nowMicros;

    ModelCluster(int stores, int groupCount, int shares, Function<Random, Use> workload) {
        this.workload = workload;
        List<Member> members =
                IntStream.rangeClosed(1, stores).mapToObj(ModelCluster::store).toList();
        state = new DirectoryState(Directory.founded(new Founding(1, members, 3, groupCount)), 0);
        List<String> names =
                IntStream.range(0, shares).mapToObj(share -> "s/" + share).toList();
        apply(new Command.CreateShares(names, List.of()));
        ids = names.stream()
                .mapToInt(name -> Objects.requireNonNull(
                                state.directory().shares().get(name))
                        .id())
                .toArray();
        locateShares();
    }

    void setWorkload(Function<Random, Use> workload) {
        this.workload = workload;
    }

    void addStores(int count) {
        for (int i = 0; i < count; i++) {
            apply(new Command.Register(store(layout().servers().size() + 1)));
        }
    }

    Layout layout() {
        return state.directory().layout();
    }

    int groupOf(int share) {
        return groups[share];
    }

    /** Runs for so long, and returns how many steps were taken. */
    int runSeconds(int seconds) {
        int before = steps.size();
        for (long end = nowMicros + Micros.ofSeconds(seconds); nowMicros < end; ) {
            nowMicros += SETTINGS.periodMicros();
            measure();
            plan().ifPresent(step -> {
                steps.add(step.description());
                step.commands().forEach(this::apply);
                locateShares();
            });
        }
        return steps.size() - before;
    }

    /** Returns each group's part of the work, from the first, with the mean as 1. It is counted from fresh attempts, not from samples. */
    List<Double> groupLoads() {
        double[] loads = new double[layout().groupCount()];
        for (int i = 0; i < 100_000; i++) {
            Use use = workload.apply(random);
            int times = groupsOf(use).size() > 1 ? 2 : 1;
            use.shares.forEach(share -> loads[groupOf(share) - 1] += times * (1 + use.items));
        }
        return overTheMean(loads);
    }

    /** Returns each store's part of the work, with the mean as 1. */
    List<Double> storeLoads() {
        List<Double> ofGroups = groupLoads();
        double[] loads = new double[layout().servers().size()];
        for (GroupEntry group : layout().groups().subList(1, ofGroups.size() + 1)) {
            for (int store : group.wanted()) {
                loads[store - 1] += ofGroups.get(group.number() - 1) * (store == group.preferredLeader() ? 2.5 : 1);
            }
        }
        return overTheMean(loads);
    }

    double fractionAcrossGroups() {
        return IntStream.range(0, 100_000)
                        .filter(i -> groupsOf(workload.apply(random)).size() > 1)
                        .count()
                / 100_000.0;
    }

    /** Counts the runs of neighbours with one group, among some shares. */
    long runs(int from, int to) {
        return 1
                + IntStream.range(from + 1, to)
                        .filter(share -> groupOf(share) != groupOf(share - 1))
                        .count();
    }

    private void locateShares() {
        groups = Arrays.stream(ids)
                .map(id -> Objects.requireNonNull(state.directory().shares().get(id))
                        .group())
                .toArray();
    }

    private void measure() {
        Map<Integer, LoadMeter> meters = new TreeMap<>();
        for (int group = 1; group <= layout().groupCount(); group++) {
            meters.put(group, new LoadMeter(group, layout()::groupCount, random, 0));
        }
        double[] kept = random.doubles(ids.length)
                .map(draw -> 1 - 2 * draw * wavering / (1 + wavering))
                .toArray();
        for (int i = 0; i < ATTEMPTS_PER_PERIOD; i++) {
            Use use = workload.apply(random);
            if (random.nextDouble() > kept[use.shares.get(0)]) {
                continue;
            }
            groupsOf(use)
                    .forEach(group -> Objects.requireNonNull(meters.get(group)).count(partOf(use, group)));
        }
        hotShares.forEach(
                share -> Objects.requireNonNull(meters.get(groupOf(share))).noteHot(ids[share]));
        long spanMicros = Micros.ofSeconds(ATTEMPTS_PER_PERIOD) / attemptsPerSecond;
        for (LoadMeter meter : meters.values()) {
            Load load = meter.take(spanMicros);
            // The machines are shared, so the same work takes now more time and now less.
            double percent = random.nextDouble(80, 120) * load.operationsPerSecond() / operationsPerThread;
            history.add(load.withBusyPercent((int) Math.round(percent)), nowMicros);
        }
    }

    private Attempt partOf(Use use, int group) {
        List<Span> reads = Collections.nCopies(use.items, Key.of("k"));
        List<Part> parts = use.shares.stream()
                .map(share -> groupOf(share) == group
                        ? new Part(ids[share], reads, List.of(), List.of())
                        : Part.mentionOf(ids[share]))
                .toList();
        return new Attempt(new TxId(1, 1, 1), 1, 1, 1, 0, parts);
    }

    private Set<Integer> groupsOf(Use use) {
        Set<Integer> used = new TreeSet<>();
        use.shares.forEach(share -> used.add(groupOf(share)));
        return used;
    }

    private Optional<Step> plan() {
        Set<Integer> all = new TreeSet<>(layout().activeStores());
        Set<Integer> roomy = new TreeSet<>(all);
        roomy.removeAll(shortOfMemory);
        var health = new Planner.Health(all, all, Set.of(), roomy, Set.of());
        return Planner.next(layout(), health)
                .or(() -> history.areAllKnown(layout().groupCount(), nowMicros)
                        ? Planner.next(
                                state.directory(), health, history.demand().get(), SETTINGS)
                        : Optional.empty());
    }

    /** Applies a command, and those by which the servers would say that they have carried it out. */
    private void apply(Command command) {
        state = command.applyTo(state);
        if (command instanceof Command.MoveShare move) {
            ShareEntry share = Objects.requireNonNull(state.directory().shares().get(move.share()));
            state = new Command.EndMove(share.id(), share.moves() + 1, move.to()).applyTo(state);
            sharesMoved++;
        }
        for (GroupEntry group : layout().groups()) {
            state = new Command.Settle(group.number(), group.move(), new Position(1, 1)).applyTo(state);
            for (int server : layout().group(group.number()).leaving()) {
                state = new Command.Release(group.number(), server).applyTo(state);
            }
        }
    }

    private static List<Double> overTheMean(double[] loads) {
        double mean = Arrays.stream(loads).average().orElseThrow();
        return Arrays.stream(loads).mapToObj(load -> load / mean).toList();
    }

    private static Member store(int id) {
        return new Member(id, "store-" + id + ":7400", true, false, "");
    }
}
